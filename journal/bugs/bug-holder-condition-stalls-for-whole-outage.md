# A private write with a holder condition waited for a whole outage

**Found by** an independent model that tested the known bugs.

**How it showed.** After a call of a custom contract whose slot got no certificate, the write and its retries stayed `PENDING`. Release 0.3.0 answered
after 2 s.

**Cause.** Only a copy that arrives after 2 s may precede such a slot. Since 904f5852 a node sends no second copy while the leader holds the first.

**Fix.** The leader drops the held copies once the certificate is overdue, and its receipts make the nodes send them again. The leader's other queues
were read for the same reliance: the intake, the debt gate and the unresolved queue each either propose a request or stop reporting it as held.

**Tests.** `replica.TestHolderConditionOnAnUncertifiedChangeCommitsDuringAnOutage`.
