# Details could be encrypted for the replaced key of a non-voting member

**Found by:** an independent model that tested the operator's tools, as a lead. It was confirmed by reading, and not on real processes.

**Symptom:** For up to 2 s after a non-voting member's new encryption key was enacted, a lagging node could still encrypt for the old one.

**Cause:** [The lease on keys](bug-replaced-encryption-key-opens-later-entry.md) relies on a delay of the readiness statements, but
the key of a non-voting member changes without any.

**Fix:** A request whose details name such a member always waits for a confirmation, which costs it one round of consensus. Requiring
readiness was rejected, because it would change an outcome of rule version 2.

**Test:** `TestLeaseCoversOnlyTheKeysOfVotingMembers`.
