# A mistyped number showed its details to the prefix's owner

**Found by** an independent model that tested custody.

**Symptom.** A movement was rejected as `not_holder` or `unknown_container`, and the owner of that prefix read its seal. So did a
handoff and a registration.

**Cause.** The owner was added after the prediction of the outcome, and an operation that names its other party was never predicted.

**Fix.** The node predicts every operation whose readers depend on its outcome. One that will be rejected has only the readers that it
names, and a condition under which it cannot commit. An operation that is only blocked keeps its readers, so that it can commit if the
hold ends first.

**Cost.** A handoff with details whose prefix a third company owns now reads its container, as a past handoff does. It takes one round
under [exclusive custody](../one-round-handoffs.md), and two otherwise. We did not measure the throughput. Predicting from the local
state alone was rejected: a handoff behind another in flight would still reach the owner.

**Tests.** `TestRejectedOperationReachesOnlyTheCompaniesThatItNames`, `TestOnlyTheModelledReadersDecryptAnyRawEntry`.
