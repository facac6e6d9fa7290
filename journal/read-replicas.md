# Read replicas

## Problem

Lists and sinks load the node that serves them, and every added node voted. A fourth node for reports thus raised the majority from two to three.

## Options

| Option | Result |
|---|---|
| A process outside the membership that follows the log or the archive | Not built. It needs its own catch-up, read index, state comparison and revocation, and cannot be promoted |
| A flag in the node's `node.toml` | Not built. A lost or old file would make the node a voter |
| **A learner that the leader does not promote** | Chosen. Both engines have learners, and the rules for old disks and diverged ledgers apply unchanged |

Only a membership with a replica has the new format 3. `node add` without the flag also changes addresses, so it never promotes. A voter cannot become a replica.

A replica forwards writes like a follower. A refusal would break a client behind a load balancer. It is instead listed among the nodes that Go clients avoid.

## What counted every member

A learner had been a short state, so several parts took each member for a voter.

- A leader stops serving if it stays behind another node. A faster replica would have stopped a leader that it cannot succeed.
- The election timeout, the order of the candidates, and the detection of slow nodes and wrong clocks used all members.
- A retired log was deleted only once its node voted again.
- A sole voter leads after a reboot only if its file lists no peer, and `company add-node` added one. That command's `--read-only` does not, and the leader refuses the other combination.

A replica that is down still delays the activation of new apply rules and private contracts, since it must run them. It also holds up to 256 MiB of the log.

1,000 seeds of `TestRandomFaultsWithReadReplicas` passed on each engine.

## The cost to a commit

9 x 5 nodes took 44,000 writes a second for 10 s on 26 cores. In every other run, the largest company had a replica on six further cores. It served the view `events`,
and about 185,000 list rows a second to four clients. Its lag after each run was 0.

| Run | That company's private p99, ms | Its handoff p99, ms | Stolen cores |
|---|---|---|---|
| Without a replica | 20.6, 12.9, 12.9 | 72.7, 58.6, 54.8 | 1.04, 0.24, 0.07 |
| With it | 20.5, 18.2, 13.3 | 76.3, 68.6, 59.6 | 1.99, 1.66, 0.27 |

The medians are higher with the replica, but so is the stolen time. The two runs with equal stolen time differ by 0.4 and 1.0 ms. Three runs cannot separate the causes.
