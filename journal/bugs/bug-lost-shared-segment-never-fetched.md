# A lost shared segment was never fetched from other companies

**Found by:** an independent model that followed leads in the core.

**Symptom:** After `--accept-lost-segments`, the history of a container returned 503 for good, although other companies
had its entries.

**Cause:** A repair asked only the company's nodes and its archive.

**Fix:** If those fail, it encodes a sealed shared segment from other companies' verified entries. The proof of the
first entry supplies the header. Fetching in the restore was rejected, because the other companies may be unreachable
then.

**Test:** `TestSharedSegmentsThatACompanyHasLostAreFetchedFromAnother`.
