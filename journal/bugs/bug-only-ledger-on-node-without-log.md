# The only intact ledger was on a node without a log

**Found by.** An independent model that tested the storage.

**Symptom.** Two voters had lost their ledgers, and the third node its log. The company stayed down.

**Cause.** A node offers a snapshot only once its state has matched those of the voters, and none had one. A leader without a
state also adds no learner.

**Fix.** If that comparison times out, a node without a vote offers its state anyway, provided that the leader has none, that no
voter has reported one, and that the company's log reaches it. A single voter's state is accepted on the same terms. We rejected
letting a leader without a state change the membership.

**Test.** `TestOnlyIntactLedgerIsOnANodeWithoutALog`.
