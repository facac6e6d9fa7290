# A participant committed nothing while every voter exceeded its quota

**Found by** an independent model that tested the ordering between companies.

**Symptom.** Under a closed-loop load above all voters' quotas, a participant's second request stayed `PENDING` for as long as the load lasted.

**Cause.** A relay attaches while its debt is under 3.2 s, and admits its own requests under 3 s. But the two used different figures. The second omitted attachments,
and took the ordering of any batch as proof of a debt under 1 s, although a state claim is ordered at any debt. Its own requests then kept the true debt above 5 s.

**Fix.** The leader holds its own requests by the agent's figure, and only a batch with an ordinary cost bounds a node's estimate.

**Regression.** That figure first counted each unordered batch in full, so an outage ended in refusals once 3 s of quota were waiting. An independent model that tested the fix found that.
A batch's cost now accrues from its creation (`agent.TestQuotaDebtFallsDuringAnOutage`).

**Tests.** `agent.TestQuotaDebtIncludesTheBatchesThatWaitForIt` and `admission.TestOrderedBatchWithoutOrdinaryCostForgivesNoDebt`. We could not
starve a participant in the simulator, whose clients retry only every 300 ms.

**Second regression.** An independent model found that a new leader counted the waiting batches from its own start, because their creation times are not stored. Until a quorum holds them, it now counts
only the costliest, since each was admitted at a debt under 3 s (`agent.TestQuotaDebtStaysLowAfterARestartInAnOutage`). We first counted none, and governance then waited behind a further request
(`TestQuotaDebtOfACostlyBatchOutlastsARestartInAnOutage`).
Another model then showed that each node's own estimate still charged all batches of a log replay at once. The time between the log's entries now bounds it
(`admission.TestReplayOfUnorderedBatchesLeavesTheDebtOfTheirLoggedTimes`).

**Still open.** That costliest batch is charged again although it may be paid (`agent.TestPaidBatchAddsNoQuotaDebtAfterARestartInAnOutage`). Only its creation time could tell, and the outbox stores none.
The refusal can be retried and lasts for one batch's cost, so we prefer it to the wait of governance.
