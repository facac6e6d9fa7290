# Late transfers and repeated reports

**Problem.** A discharge that arrived after the following gate-in was rejected as `stale_event`, so `holder --at` named the
carrier for days on which the terminal had the container. That is the period about which demurrage is disputed.

## Whose consent

| Option | Outcome |
|---|---|
| Prove both neighbouring transfers, and have all their parties confirm | Dropped on paper. It needs two proofs and up to four companies, so no file could be imported without clicks. |
| Reverse the later transfers and report all again | What users had to do. It moves the container now, and works only for the latest transfer. |
| Divide one recorded custody, with the proof of the next transfer | Chosen. |

A late transfer can only take time from the company that gives the container away in it. The projection confines it
to that custody whatever time it claims, so only its own two parties must consent, and their standing agreements apply.
The contract keeps a list for each divided custody, from which it checks the giver of a further late transfer. The row and
the ordinary handoff's bytes are unchanged.

The next recorded transfer keeps the giver that consented to it, although another company had the container just before.
Rewriting it would put a company's name on an entry that it never saw.

## What the tests found

`TestReportsInAnyOrderGiveTheTrueHistory` draws a true trip, delivers its reports in a random order, and compares every period.

- A transfer can be late without being stale. The holder reports the second visit's gate-out, and then the first visit's load
  and the second discharge arrive and commit as usual. The gate-out stayed in the first custody. Such a transfer is now
  marked *backdated* in a spare bit of its output, and the projection moves movements across it.
- The history checker's timeline then found that correcting a backdated transfer's time made the row forget that gate-out, in one
  trip of a 70 s run. A reversal did the same. The row's latest time no longer decreases in that state.
- An undated registration began at the first transfer, so an earlier late movement lay before it.
- Version 1 left no mark on a reversed transfer. A late transfer before one made the projection end with another holder than
  the row. The projection now ignores that case. `TestFastPathsMatchTheFullProjection` then passed 2,500 seeds.

If the holder's next movement is an arrival, that was in truth the return. The contract cannot make it one, because the
other party has not consented, so the importer reports it again as a `receive` and retracts the movement.

## Repeats within the clock skew

After a cycle through three companies within ten minutes, the first report was possible again by its time.

| Option | Outcome |
|---|---|
| Reject every report dated before the previous transfer | Dropped. It rejects slow clocks, and passes equal times and clocks that are ahead. |
| The contract stores recent reports outside the row | Dropped on paper. It learns only afterwards that a cycle was quick, so every dated handoff would write a second key on every node. |
| The sender's node looks in the history | Chosen. A repeat is the sender's own mistake, so the check needs no other company. It reads the row, and entries only if the container moved near that time. |

The first build skipped the read for a handoff dated within 3 s of its arrival, which is all that the load generator sends. A repeat then
committed at another node. Two copies of a gate-out that were in flight together also both committed, with no cycle at all.

| Option | Outcome |
|---|---|
| The company's leader remembers recent reports | Dropped on paper. It must also know whether each committed, and rebuild that after an election. |
| The node sets `expected_version` itself | Dropped on paper. A terminal that is cut off queues a discharge and then a gate-out, and the second would fail. |
| The node states the version that it checked, and the contract checks the rest | Chosen. The node's read then need not be linearizable. |

The contract keeps the type and time of a container's last 8 movements in one key. For transfers it uses one byte of the row, taken
from the version, which bounds the greatest event time so far. A report after that time is new, which the node sees from the row alone, on
the connection's goroutine. Only a container that moved in the report's own second needs entries. Projecting those took 7% of the
nodes' processor samples under the standard mix (4 x 3 nodes, 150,000/s), and comparing their public fields first takes 3.5%.

## The independent check

We sent 150 import, export and transshipment trips through the command line, REST, Python, CSV and EDIFACT. Reports came in random order,
up to three at once, and some had wrong seals or were cancelled. A first run found one wrong history: the importer records a gate-in
as a `receive`, and the same gate-in as a movement over the API was a second event.

A handoff that is dated before the holder's own gate-in moved the container over the API. The node could repair that as the importer does,
but it would send operations that the client neither asked for nor may be allowed. The handoff is rejected with the steps instead.

A receipt of the holder changes lacked late transfers, and merely adding them would let anyone cut them out. A link to the latest one in
every later entry would keep that container off the direct path for good. The link therefore lasts only until the next holder change.
