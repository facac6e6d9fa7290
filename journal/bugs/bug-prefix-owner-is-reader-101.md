# The prefix owner could be the 101st reader of an event

**Found by** an independent model that tested the custody fixes.

**Symptom.** Under rule version 5, a movement for 100 other readers committed, and each default correction of it was refused.

**Cause.** The owner had [left the entry's grant](bug-former-prefix-owner-reads-overtaken-operation.md), which enforced the limit, but a
correction is encrypted for it.

**Fix.** The node counts the owner.

**Tests.** `TestReadersOfOneEventStayWithinTheLimitOfAGrant`.
