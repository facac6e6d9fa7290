# A handoff committed long after its deadline

**Found by:** an independent model that tested the core.

**Symptom:** With two of four companies paused, a handoff whose deadline was 3 s ahead moved the container when the outage ended, 25 s
later.

**Cause:** The deadline is compared with the block's time. The proposer dated the block at once, without a quorum, and the two running
companies voted for it. n - 2f votes overrule a voter's clock, and `fastbft` must propose such a block again in a later view.

**Fix:** A batch with a deadline is proposed only after n - f acknowledgements, which costs it one more one-way trip, and nothing is
proposed while no quorum is heard. A voter also excuses only a bounded transfer time when it checks a block's age. Refusing an old block
despite n - 2f votes was rejected: one wrong clock would then count as a second fault, and `fastbft` would still have to keep the block. One
case remains, and no consensus protocol avoids it: the outage starts after a quorum has acknowledged the batch, and enough companies have
voted in time. The others cannot tell whether the block was decided and executed somewhere, so they must give it the same outcome.

**Test:** `TestHandoffWithADeadlineIsDatedAfterAnOutageThatStartedBeforeIt`.
`TestHandoffWithADeadlineIsDatedAfterAnOutageThatInterruptsItsVotes` shows the remaining case, and is expected to fail.
