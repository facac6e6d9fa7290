# Some batches of rule version 3 lacked their request lists

**Found by:** an independent model that tested the rule versions, before their release.

**Symptom:** A retry after a restore committed a second time, although the request was sent under rule version 3.

**Cause:** Lists also needed version 4 of the rules of apply, which a company does not activate while one of its nodes is down.
Separately, a company that restored a backup of rule version 2 created batches without lists until it had caught up.

**Fix:** Lists depend on the consortium's rule version alone, since a node of an earlier release stops where version 3 starts. When an
epoch replaces a company's signing key, as it does after every restore, the batches in its outbox gain their lists.

**Still open:** A batch that is pending at the upgrade, or that a lagging company creates before it reaches the upgrade, has no list. The company
may have signed it, and a second variant under the same key is evidence against it. A separate kind of statement for batches with lists was
rejected, because a faulty company could then sign two variants of each batch without evidence.

**Tests:** `TestRequestListNeedsNoActivationRecord`, `TestBatchGainsItsRequestListOnlyWithANewSigningKey`, and
`TestBatchThatIsPendingAtTheUpgradeHasARequestList`, which is expected to fail.
