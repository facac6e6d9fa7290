# `recovery sign` failed with "this node does not lead"

**Found by** an independent model that tested the operator's tools.

**Symptom.** `recovery sign` was refused at a healthy company, and passed when it was repeated. `recovery apply` had the same fault.

**Cause.** The command chose the leader once. A leader that reaches too few companies hands over, which is the state of every recovery. A new leader also refused until it had started its agent.

**Fix.** After a refusal, the command runs again if another node leads, up to five times. A leader waits for its agent.

**Test.** `TestRecoveryIsSignedAndAppliedAcrossLeaderChanges`, which does not cover that wait.
