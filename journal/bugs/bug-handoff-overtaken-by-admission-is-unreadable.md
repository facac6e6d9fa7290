# A handoff that its receiver's admission overtook was unreadable

**Found by** an independent model that tested participants and role changes.

**Symptom.** The handoff committed, and the new holder could never decrypt it.

**Cause.** The node dropped a receiver that was no member from the readers, and added no condition.

**Fix.** An operation with details that names no member is predicted. From rule version 3 on, it is then rejected as `readers_changed`
after the admission.

**Tests.** `TestRejectedOperationReachesOnlyTheCompaniesThatItNames`.
