# Pacing by the processors' utilization

## Problem

The interval between log entries was 1.5 commit latencies, between 1 and 6 ms, with two entries in flight. That rule took a slow commit
for a busy machine. With 3 ms syncs it chose 6 ms on idle processors, a batch waited three such intervals, and a marker waited for one.

## Choice

One pacing interval grows in proportion to the utilization of the leader's processors. Entries, batches and blocks are spaced by multiples of it.

- The utilization is that of all processes on the node's processors, because colocated nodes must back off together. Under a quota those
  look idle, so the node's own share of `GOMAXPROCS` counts if it is higher.
- A sequential client gains nothing from a wait. If no request arrives during a commit, the next one is proposed at once.
- Eight entries may be in flight while they hold under 128 KiB. Larger ones keep the limit of two to four, because a vote waits for all bytes before it.
