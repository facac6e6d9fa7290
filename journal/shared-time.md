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

The simulator leaves the filter off by default, so that its random clock faults keep reaching the engines.
