# Valid operations were rejected behind a move in the same request

**Found by** an independent model that tested the freight functions.

**Symptom.** A retraction, a correction and a late movement were rejected if an earlier transaction of their request had moved the
container.

**Cause.** Each was prepared against the state before the request.

**Fix.** Each is prepared against a forecast that includes the earlier ones. A late movement behind its own transfer cannot carry
a proof of an entry that does not exist yet, so under rule version 3 it gives the distance back to that transfer. The contract checks
it against the row, or against the sender's last 64 transfers of the container that it took back at once, which costs one more row. That
case stays rejected under version 2, and its details then go to the giver of its own custody; the model test found that they went to the present one.

**Tests.** `TestOperationsArePreparedForTheStateInWhichTheyRun`, `TestFixesOfRuleVersion3`, `TestLateMovementFollowsTwoTransfersInOneRequest`;
`TestRuleVersion2LacksTheFixesOfVersion3` is expected to fail under version 2.
