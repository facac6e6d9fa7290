# Detecting stalled writes

## Problem

The status and `/readyz` tested a list of known causes: no leader, a full disk, unreachable companies. With the syncs of a majority hung, heartbeats
continue and the leader keeps its role. No cause applied, so both reported health while nothing committed.

## Options

| Option | Result |
|---|---|
| Add a slow sync to the list of causes | The next unknown cause is missed again, and a leader with a good disk does not see its followers' syncs. |
| Commit a probe entry every second | It also finds a hung disk in an idle company, but an idle company then syncs for ever, and a probe bypasses the path of requests. |
| The age of the oldest pending call | An overloaded node that commits at full speed counts as stalled. A node without clients sees nothing. |
| **Pending writes without progress, in each queue** | Chosen. |

## Design

Every 250 ms, a node samples five queues: the company log, its private calls, the outbox, the uncertified shared entries and its shared calls.
Each has a flag for pending work and a progress counter, which all existed, so the write path does no more work. The known causes remain, because
they say what to do and need no pending write. The detector's text appears if none applies.

- Only the first two queues affect `/readyz`. Other companies can stop the other three, and must not take a node out of a load balancer.
  Private calls that read shared rows are excluded for the same reason.
- The limit is 3 s for private writes, several times an election. It is 5 s for shared ones, since a round of consensus takes over 3 s with 700 ms
  between the companies. A single commit that takes longer, as on a very slow link, counts as a stall until it ends.
- The detector counts samples, so a paused process does not report a stall when it resumes.
- A stall survives the gap between a call's timeout and its retry. It ends after a whole limit without a pending write. Otherwise an unready node,
  which gets no calls, could never become ready.

An idle company with hung disks reports health until 3 s after its next write.

A non-voting member had the permanent cause "is a non-voting member". It now has the causes that keep it from following the shared chain, and
the status states its membership in a field of its own.
