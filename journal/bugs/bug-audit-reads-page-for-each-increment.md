# An audit fetched a page for each increment

**Found by** an independent model that tested the operator's tools.

**Symptom.** An audit of 14,000 transactions took 94 s instead of 0.3 s, if 2,000 of them incremented a record that the same request had put.

**Cause.** Such an increment reads the entry of the put, and the audit fetched a page of 4 MiB for that one entry.

**Fix.** The audit keeps the entries of its last two pages, and fetches only older ones.

**Test.** `TestIncrementOfARecentEntryFetchesNoFurtherPage`.
