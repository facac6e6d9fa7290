# A confirmation that was prepared under rule version 2 bypassed a hold

**Found by** reading the code of [the fix for a node that missed the upgrade](bug-confirmation-across-upgrade-bypasses-hold.md).

**Symptom.** Under a hold, two companies gave the gate-out of an accepted request a time after its gate-in, and it became the current move.
That committed under version 2, and under version 3 if the upgrade overtook the confirmation.

**Cause.** Version 2 has no such check, and its nodes did not set presence bit 20, on which that of version 3 depends.

**Fix.** Under version 2, the node sets the bit if the container has a hold and the confirmation would make a departure the current move. Version 2
rejects that transaction as `malformed`, and version 3 as `on_hold`. No outcome of the contract changes: three companies on release 0.2.0
and one on this build agreed on the rejection. Refusing the request would give a clearer message, but would also fail its other transactions.

**Cost.** The rejection does not name the hold. A hold that overtakes the confirmation is [still bypassed](../limits-without-a-fix.md#open-and-no-fix-exists).

**Test.** The case "confirmation that restores a departure" of `TestOperationsArePreparedForTheStateInWhichTheyRun`.
