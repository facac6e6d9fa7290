# After a restore, a linearizable read omitted an acknowledged handoff

**Found by** an independent model that tested the operator's tools.

**How it showed.** A company handed a container over 600,000 entries after its backup, and was then restored. For the 4 s of its catch-up,
linearizable reads named it as the holder.

**Cause.** Such a read waited only for the read index of the company log, and the new log lacked what the lost one had acknowledged.

**Fix.** While the company's signing key is a retired one, a linearizable read of shared data, and an import, first waits until the leader has passed its
[rollback check](bug-rolled-back-companies-fork.md), which applies what a quorum has certified, and has reached the slot that f + 1 members have applied.
Without the second condition, 3 of 10 runs still read the old holder. A follower asks its leader. The approval of a new key
ends the wait for good, because no entry of a lost generation can follow it.

**Cost.** Those calls time out while the restored company reaches no quorum. A holder condition still uses the state at its position in the
company ledger, as documented, because private writes may not wait for other companies.

**Test.** `TestLinearizableReadWaitsForTheCatchUpAfterARestore`.
