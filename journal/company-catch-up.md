# Catching a company up from the others

## Problem

A company can miss slots because it was offline, or because a faulty proposer leaves it out of every slot. In the second case, if two liars also withhold their
checkpoint signatures, every certificate waits for it. So one mechanism must be fast both for one slot and for millions of entries, with liars among its sources.

## Choice

Fetch *entries*, not blocks. Votes and blocks are deleted once certified, while entries are kept for good and have range proofs against a signed root, so each chunk
verifies alone and can come from any source. The agent rebuilds blocks from them and weaves these like any decision: the replica has one path, and executes everything itself.
Copying another company's state instead would be faster, but no signature covers it.

While it catches up, the company votes on new slots, since a vote needs no state. Its engine's window therefore moves to certificates of slots that it has not applied, and
that is stored too, so that old votes are pruned.

## Choosing a source: three attempts

Two companies withhold everything, and two honest ones fetch every slot.

1. *Avoid a source for 10 s after a timeout.* The liars had no measured response time, so they ranked first again every 10 s. Handoff p99 was 317 ms, against 18 ms in other modes.
2. *Also record the timeout as its response time.* p99 was 79 ms (`fastbft`). But the next timeout was derived from the best response time, which could now be a liar's, and
   sources were still tried one by one. In one run at 44,000 writes a second, a 400 ms stall of the machine grew into 1.1 s and a view change. We did not reproduce that in virtual time.
3. *Rank by consecutive failures, and derive the timeout from valid responses only.* On its own this was worse in virtual time: liars that are seldom asked have few failures. So after
   one timeout, f + 1 sources are asked at once. One of them is honest, and liars cannot add a second timeout. At 44,000 writes a second p99 was 114 and 131 ms, against 60 ms healthy between the two runs.

## Throughput

9 companies of one node, two of them in `false-history` mode, the lagging one taking 5,000 private writes a second. Other jobs shared the 32 cores.

| Entries behind | Load average | Block target | Entries a second | Its private p99 |
|---|---|---|---|---|
| 4.7 million | 100 | 1 MiB | 319,000 | 61 ms |
| 5.0 million | 49 | 512 KiB | 353,000 | 39 ms (55 ms in the worst 2 s) |

The goal is 500,000. The limit is the replica's one apply goroutine, 81 to 92% busy at 2.3 to 2.9 µs an entry. Verifying and rebuilding take about 0.7 µs an entry
on another goroutine. An idle machine was not available.

## With a separate shared lane

The weaving limit no longer protects private writes, and at 8,192 the lane used only 65% of a core during a catch-up. A limit of 32,768 took
4.69, 4.68 and 4.52 s for 1.7 million entries, from the start of the process, against 5.08, 5.02 and 4.61 s, alternately, at a load average above 30.
The gain is within that noise. We kept it because one block can now weigh 16,384, and two must fit.

## The resulting limits for a source

A source that gives a wrong or short answer is excluded for a minute.
A source is slow if it takes more than four times as long as the best one, plus 100 ms + R + 2C. The company then asks f + 1 other sources at once, and
prefers them afterwards.
