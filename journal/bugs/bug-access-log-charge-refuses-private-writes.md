# With an access log, one large request took all memory for private writes

**Found by** an independent model that tested the fixes of access control.

**Symptom.** A request with 600,000 deletes and all other private writes refused each other.

**Cause.** A regression of the charge for a write's log entries, each of which took over 160 bytes.

**Fix.** A pending write keeps only the encoded operation and resource of each entry, about 10 bytes more than its key, and builds the entries at its end.

**Test.** `TestAccessEntriesOfAWriteAreCounted`.
