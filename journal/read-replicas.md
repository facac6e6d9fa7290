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
