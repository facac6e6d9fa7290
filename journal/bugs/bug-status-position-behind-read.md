# The status showed a position before that of an earlier read

**Found by:** an independent model that checked recorded histories.

**Symptom:** `GetStatus` could return a lower position than the `GetRecord` before it, on one node.

**Cause:** Reads use the progress that the replica publishes. The status used the copy that the service stores afterwards.

**Fix:** The status, `after=now`, and the position headers of `Submit` and `Import` use the published progress.

**Test:** `TestReadProgressCoversAQueryBeforeHandleApplied`, which covers the service, not the handlers.
