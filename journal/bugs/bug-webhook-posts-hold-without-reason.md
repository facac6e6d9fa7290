# The webhook example never delivered a hold's reason

**Found by** an independent model that tested the connectors.

**Symptom.** With `--action held`, a hold was posted while its disclosure was pending, and never again.

**Cause.** The upsert with the reason has the action `disclosed`.

**Fix.** The actions `held` and `remarked` also select the disclosure that the sender owes. Delaying the first post would let a sender that
never discloses hide or stall holds. Cost: such a receiver gets that key twice.

**Tests.** `TestActionHeldSelectsTheDisclosureOfTheReason`.
