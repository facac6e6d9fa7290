# The audit accepted any division of a request list

**Found by:** a model that was fixing bugs, by reading.

**Symptom:** The audit did not notice that a part of a batch's request list was in another of its entries, unless a certificate differed.

**Cause:** It copied each part into the entry that it expected, and the batch's signature covers only their concatenation.

**Fix:** An entry may have a part only if each earlier one of its batch has a full part, as execution writes them. No outcome changes.

**Test:** the case "a request list in the wrong entry fails" of `TestAudit`.
