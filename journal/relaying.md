# Relaying the log through followers

## Problem

A leader sends each entry four times, so its network and its encryption grow with the company's size while the followers' do not.

## What was built

The leader sent entries only to its two eager followers. For each other follower it sent one of those two an append without data, which
that follower filled in from its own log, checked against the digest, and passed on. That halves the leader's bytes. The code is in the commit
"Relay the log through the eager followers, for a comparison".

## Measured

One company on five machines of 4 or 8 cores, with packets of 1,500 bytes and round trips of 3 ms, at 100,000 private writes a second. Three
alternating runs of 10 s each.

| | Leader's process, cores | Leader's machine, cores | p50, ms | p99, ms |
|---|---|---|---|---|
| Direct | 0.66, 0.69, 0.67 | 0.83, 0.94, 1.03 | 22, 27, 31 | 38, 52, 54 |
| Relayed | 0.60, 0.64, 0.65 | 0.85, 0.71, 0.83 | 24, 26, 30 | 2,687, 46, 56 |

The follower that served the clients used 1.1 to 1.3 cores either way. Once followers take the clients and compress, the leader is not
the busiest node, so relieving it gains nothing.

An earlier comparison at 300,000 a second, with large packets, favoured relaying: it committed 297,000 to 300,000 a second, against 209,000,
250,000 and 300,000. All of that load went through one connection to one follower, which used 1.7 to 2.3 cores against the leader's 1, and the
machines differ in speed. The follower that a run drew probably decided it, but that was not isolated. One relayed run there also paused for 2.7 s.

## Decision

Entries go directly. Two of six relayed runs had a pause of 2.7 s, as did one of three runs of
0.1.0, and no direct run of this version; the cause was not found. Relayed and direct appends also
overtake each other whenever the eager followers change, and the relay failed some of the random schedules. Relaying would be worth finishing
where the leader's link is the limit.
