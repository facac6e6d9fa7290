# A shared time that is ahead

## Problem

The shared time is the maximum of all block times. When a common time source was two days ahead for ten seconds, every
later entry carried the same time, offers expired early, and governance's rate limit never refilled.

## Decisions

**Ignore steps.** A node compares its wall clock with its monotonic clock. The first design distrusted both directions.
That keeps a node that booted with a wrong clock on the wrong time after the fix, where it spoils a correction that
governance has just made. Only forward steps are distrusted now, since only those can harm a maximum. Two forward steps
are still followed at once: one that the shared time confirms, which is the usual step after a boot, and one that reverses
a backward step.

**Correct at an epoch.** The configuration lists each correction with the highest time before it. Something that was
created before a correction compares its expiry with that time too, so no row has to be rewritten.

**A steady time for limits and commitments.**

| Option | Result |
|---|---|
| The proposer's own clock | The chain stores only the maximum, so a company that rebuilds blocks from entries would diverge. |
| The shared time plus 10 ms for each slot | Needs no state, but runs three times too fast at 200 slots a second. |
| Add the shared time's gain, or 100 ms if it has none | Chosen. It costs one row write for each slot. |

A proposer that holds the time still can thereby admit one governance transaction in two slots. The control quota, which
agents measure on their own clocks, still bounds that at 8 a second.

**Rate limits follow the block's own time (rule version 3).** The first option was right after all, once the slot header
stores by how much the block's time is behind the shared time. The limits gain what the highest block time gains. A
decrease of 60 s, three times the range that voters accept, counts as corrected clocks. In 1,000 slots without elapsed time,
a lying proposer now gains no transaction. Raising the fixed costs until the quota equals the limit would
have left custom contracts open.

The first attempt moved state commitments to that time too. One proposer with a clock 10 s ahead could then have delayed every
history receipt beyond its timeout, so commitments keep the steady time and their backoff.

## What a false clock leaves behind

| Case | What can be known | Now |
|---|---|---|
| A receipt is requested after the clocks were fixed | The node sees that the shared time is ahead. | It refuses until the correction, and then waits for a new commitment. |
| A receipt was issued while all clocks were wrong | Nothing in it differs from one issued two days later. | Any later receipt exposes it, with `--later-receipt`. |
| An event time lies after the correction's enactment | The entry existed by then, so the time is false. | It counts as the corrected time for good. |
| An event time lies before the enactment | It may be true. | It stays its sender's claim. |

Version 2 could not decide the third case, because its corrected time is that of the proposal, and approvals can take hours.
Version 3 takes the time of the enacting block. It also covers the entries that follow the last approval in that block,
which version 2 misses.

## Check on real clocks

Four virtual machines each ran a company, and `date -s` moved all clocks two days ahead. Commit times stayed right, and the
status reported the step. After a restart, the shared time jumped, and no node could notice. With the clocks fixed, the status
named the lead, writes committed, and a history receipt was refused. Three approvals corrected the time. The next entry and receipt had
true times, the old receipt failed against the new one, and the audit passed.

The simulator leaves the filter off by default, so that its random clock faults keep reaching the engines.
