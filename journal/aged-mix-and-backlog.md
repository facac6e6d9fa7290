# The aged mix, its backlog, and the balance of containers

## Problem

The aged mix omitted three costs of real handoffs: milliseconds, late reports and reserved prefixes. It also counted runs in which
the history index, capped at 16,000 entries a second, fell behind. And with four companies the first had 53% of the traffic, so it
ran out of containers, which the report showed as refusals.

## Late reports

A report must not precede the holder's receipt of the container, and after a return the contract allows no margin.

| Option | Result |
|---|---|
| Backdate a random quarter of the handoffs | Not built. Popular containers return within seconds, so many would be rejected as stale |
| Backdate only containers that have not moved for minutes | Not built. It needs a time for each container, also from earlier runs, and no popular one would be late |
| Give a quarter of the containers a constant delay | Chosen. Times ascend, every handoff must commit, and a later run needs no state |

Under Zipf a quarter of the containers need not get a quarter of the handoffs, so each handoff first draws whether it is late.

## Reserved prefixes

Reserving them in the genesis file would not work with `--dir` or `--profiles`, so the generator proposes one governance change.
Only the owner can register such a container, and the second round of consensus is needed only if the owner is a third party. Most
containers move at most once in a run, so leaving them with the owner would hide that cost. The preload hands each one off once.

The aged fleet has the category letter J. With shared numbers, a standard run would leave present event times on late containers.

## Backlog

Comparing the start with the end would misjudge flushes, which are a sawtooth, and one long merge, which is a step. The rule compares
the minima of three thirds. It misses growth that starts in the last third. The tolerances are derived from each job's period;
only that of the index has been exceeded on a real node: at 25,000 puts a second for 8 s, its backlog rose from 34,793 to 113,025
entries. At 2,000 writes a second on four companies it was under 100 at both ends.

Merges are counted in runs, because one legitimate merge can hold most of the state's bytes.

## Balance

No receiver weights exist for a share above one half, so handoff shares are limited to that, and puts keep theirs. That removes the
drift but not the random walk, or the effect of bursts. Preferring a depleted company as the receiver cannot help two companies.
Replacing the depleted sender works for any number, and draws no random value.

## Windows

A merged histogram was listed for each window that it covered, so one slow second failed several. Merging all companies alike would
dilute the largest one's p99. Each listed window now has only its own samples, and only the verdict merges.

## Sent bytes

The link's counters omit TLS and streams, and restart with leadership. The new counter is in the socket below TLS.
