# Multi-Paxos as the second local engine

## Problem

The engine interface had one implementation, so nothing showed which of its assumptions were Raft's. The second engine has to use the
same contiguous log, the same snapshots and the same recovery from stale disks.

## Options

These were compared on paper.

1. **Independent slots with gaps.** The textbook form. It needs a log that stores holes, and gains nothing over TCP, which delivers in order.
2. **Sequence Paxos.** A follower replaces its whole suffix atomically, and the highest log wins. Behind the host's pre-vote, which already picks
   the highest log, phase 1 would never recover anything. It would be Raft under other names, and would test nothing about the interface.
3. **Independent slots, accepted in order.** Promises report values, the winner takes the highest ballot in each slot and proposes it again, and
   an acceptor keeps its older values above the slots that were overwritten.

Option 3 was built. Its safety does not depend on the host's choice of candidate, and a test runs it with that filter off.

## What Raft's assumptions hid

- **The highest log can lack committed entries.** A follower that accepted only the first message of a new leader's proposals has the highest
  ballot and a short log. It must learn the rest from the promises, or get a snapshot from a voter if they are trimmed.
- **A snapshot must not discard the entries above it.** A different ballot at the snapshot's index says nothing about the values after it.
- **A majority plus one must be merged, not only counted.** With one stale disk, the extra promise may be the only one that holds a chosen value.
- **A committed slot keeps its old ballot.** Acknowledging it under a new leader, then restarting with an older commit index, would make the host
  take a good disk for a stale one. Such a slot never becomes the match index.
- **A deposed leader's entry can return after its successor's.** Membership changes are versioned and the agent's records are fenced, so the host
  needed no change. `TestPaxosChoosesRecordAfterItsPredecessorBecameNoop` shows the execution.

Paxos has no log matching in general, but it has for committed slots (see the package comment). Without that, a candidate with a lazily saved
commit index would often need a snapshot after a restart.

## Testing

Both engines passed 100,000 seeds of the conformance suite, and Paxos another 100,000 with any candidate allowed. The engine passed at the first
attempt, so the suite itself was tested with 18 mutations of the engine, one at a time. The random executions caught 14, the latest at seed 165,
and existing scenarios caught two. The last two, the match index rule above and the recovery of the accepted prefix after a restart, got scenarios
of their own. A planted host that forgets votes also went unnoticed in 300 seeds, until the suite checked each vote against the saved state.

## Result

4 companies x 5 nodes at 15,000 writes a second, alternating runs of 8 s on a shared 32-core machine:

    nerova bench --companies 4 --nodes 5 --local-engine paxos --rate 15000 --duration 8s --containers 20000
    nerova history record history.json --companies 4 --nodes 5 --local-engine paxos --faults kill-leader --rate 5000 --duration 12s

| | Private p50 | Private p99 | Node CPU |
|---|---|---|---|
| `raft` | 3.4, 3.9, 3.7 ms | 8.3, 10.0, 11.3 ms | 9.5, 9.1, 9.6 cores |
| `paxos` | 3.5, 3.7, 3.6 ms | 8.0, 9.3, 7.9 ms | 9.3, 9.3, 9.4 cores |

The longest private pause over five killed leaders was 36 ms with `raft` and 24 ms with `paxos`, in one run each. The engines send the same messages
and do the same syncs for an entry, so no difference was expected. `raft` stays the default for its library's production record. They were not compared
at wide-area round trips, since a company's nodes share a site.
