# Some batches of rule version 3 lacked their request lists

**Found by:** an independent model that tested the rule versions, before their release.

**Symptom:** A retry after a restore committed a second time, although the request was sent under rule version 3.

**Cause:** Lists also needed version 4 of the rules of apply, which a company does not activate while one of its nodes is down.
Separately, a company that restored a backup of rule version 2 created batches without lists until it had caught up.
A batch that was pending at the upgrade had none either, since a second variant under one key was evidence against the company.

**Fix:** Lists depend on the consortium's rule version alone, since a node of an earlier release stops where version 3 starts. Under that version,
the statement of every batch has the view 1 instead of 0. An earlier signature is then neither valid nor evidence, so all batches of the outbox
gain their lists at the upgrade. A separate statement only for batches with lists was rejected, because a faulty company could then sign two
valid variants of each batch without evidence. The cost is a signed format that depends on the rule version.

Rules of apply before version 4 can form a batch whose list exceeds 256 KiB, from about 7,000 requests with UUIDs in one log entry. At first it
gained no list. The list and the body now share one limit, the sum of their earlier ones, so no block or message grows. Every release puts at most 2 MiB
of records into such a batch, which therefore fits. Dividing it would renumber the later batches, whose anchors are in the private chain. Withholding
the company's readiness would not help, because the other companies form a quorum without it.

**Tests:** `TestRequestListNeedsNoActivationRecord`, `TestBatchThatIsPendingAtTheUpgradeHasARequestList`,
`TestRestoredCompanyGivesItsBatchesRequestListsAtTheUpgrade`, `TestPendingBatchOfEarlierRulesOfApplyHasARequestListWhateverItsSize`.
