# A change to no damage was skipped

Found by an independent model that tested the freight tasks. The ledger kept a dent that a change with FTX+DAR OK had withdrawn.

**Cause.** OK became an empty remark, which in a change says nothing.

**Fix.** Such a change clears the remark.

**Test.** `TestReportsInAnyOrder`.
