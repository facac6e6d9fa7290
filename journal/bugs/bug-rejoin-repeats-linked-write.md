# A retry after a rejoin repeated its linked write

**Found by:** an independent model that tested the known bugs.

**Symptom:** An offline recovery lost a handoff whose linked put had run. After the company rejoined, a retry under the same id
ran the put again, which replaced a later write.

**Cause:** The rewind deleted the ids of all abandoned entries, but kept the private chain with their linked writes.

**Fix:** The id stays if its linked writes have run. A retry or `GetRequest` gives the transfer the code `lost_in_recovery`, and
the writes their first results. Running only the transfer again was rejected: the row of an id would change after its outcome,
which the rebuild from other nodes assumes it never does. The rewind itself merges the runs of its table.

**Test:** `TestRewindKeepsTheIDOfLinkedWritesThatHaveRun` and `TestRetryAfterARejoinRepeatsNoLinkedWrite`.
