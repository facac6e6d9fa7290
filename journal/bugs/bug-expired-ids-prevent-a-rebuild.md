# Expired request ids prevented a rebuild from a later flush

**Found by:** a model that read the change that removed an unsound proof from the rebuild.

**Symptom:** A node whose flush had no counts of request ids refused every source on which more ids had expired, although that source
still held them all.

**Cause:** The rebuild requires an id for each entry from the time of a possible loss. That time reached back to the genesis, and only
unexpired ids counted.

**Fix:** An id that has expired in the flush accounts for its entries too, if any node still has its row. Ids expire in the order of their
outcomes, so the last such row also bounds the time. If an entry after it has no row on any node, the [refusal remains](../limits-without-a-fix.md).

**Test:** `TestIDsAreTakenFromANodeThatHasExpiredButNotPurgedThem`, for counted and uncounted ids.
