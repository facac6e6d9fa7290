# Masking one slow node

## Problem

[The choice of the leader](leader-choice.md) had one detector for each cause: the sync time, the links' jitter, and the kernel's figures for run-queue waits
and stolen time. It subtracted late timers as the node's own load. A stopped process has late timers and no run-queue wait, so a leader that was paused for 300
of each 350 ms kept leading. No figure covered the routes to other companies. The stolen time, on the other hand, moved leaders whether or not a write had waited.

## One judgement of the leader

A node's **commit delay** is how late it runs or exchanges reports with a majority, plus its sync time. Its **vote delay** is how much later its probes return
from the fastest n - f companies than those of the company's other nodes. Neither asks for the cause. The kernel's figures are gone.

- **The leader is judged by its peak of the last 300 ms, and a candidate by its peak of the last 8 s.** The limits are percentiles, so a mean hides what matters:
  a pause of 80 ms twice a second has a mean of 6 ms. With equal windows, one of several equally noisy nodes would always look better by chance.
- **The time with a better node adds up, and leaks at a quarter of that rate.** One pause counts for at most 0.7 s of the necessary second. Two of 400 ms that are a second apart suffice.
- **Own load is a question of capacity.** Late timers are excused only if no other node could give the role half as much processor time again as the leader
  takes. That holds for a saturated leader among equal machines, and for all nodes of an overloaded host. It does not hold for a paused or starved process, or one under a quota.
- **A liar cannot cause a vote delay.** The n - f fastest round trips alone are not enough: on three continents, f companies that answer the leader late and a follower
  early move that figure from the nearest continent to the farthest. The delay must therefore also show for more than f companies one by one, where one that is down counts.
  Beyond the fault model, a node resigns for its routes at most once in its penalty, which doubles from 15 s to an hour.
- **A narrow route shows only under load,** and a saturated link would be late under any leader. So the leader's real links only trigger a comparison: when more than f are 100 ms late,
  all nodes pad their probes to 8 KiB for 2 s. The leader's may take four times as long as a follower's, since it shares its route. Padding every probe would take more
  than the narrowest supported link has.

Two seconds of evidence cannot rule out chance. In simulated time, each of three or five nodes was paused for up to 150 ms at random, for 10 minutes. With mean gaps of 0.3, 1 and 10 s,
the leader never moved. With 3 s it moved once among three nodes, and three times among five. Another seed moved it once, 3 s after pauses with gaps of 1 s had begun, when the
candidates had no history yet. Twenty real nodes on four cores caused no transfer in 20 s each at 20,000 unbatched writes a second, at 150,000 offered of which 114,000 committed, and with all routes at 60 kB/s.

## Clients

A client times one call of each lane at a time. A call is late after three times the lane's median. Timing every call would need a queue beside the map of calls, and a slow node delays the sampled call as much as any other.

- **Repeating calls within a budget of 5% cannot mask a node that is paused for 86% of the time.** The repetition is therefore mainly a test: if the second node answers, and the first
  answers no call in the next 5 ms, the client moves with all its calls. A stalled leader ends both waits at once, and causes no move.
- **A second connection costs a handshake, and a stalled leader makes every client's call late.** A client dials only if its node also leaves a ping unanswered, or after 160 calls, and a process at most ten times a second.
- **A refusal says nothing about the other attempt,** so it waits for that one's reply. Marking every repeated call as possibly written would have been shorter, but such a batch can no longer be divided.
- **Python's first version ran each repeatable request on a thread,** because its HTTP library cannot wait for two responses. On a busy machine that raised a read's median from 1.3-1.7 to 2.5-2.9 ms.
  A subclass of the TLS socket now resumes its read after short timeouts, and only a repetition gets a thread.
- **The leader's capacity includes its connections.** Its failure makes all its clients shake hands, which took 2.8 s for [4,100](client-placement.md), so it attracts 76 and keeps 153. The node applies both
  thresholds and sends one bit, so the two SDKs share the rule. A Go client that had to leave a busy leader waits eight times as long before it returns.

## A node that lags

A follower compared its applied index with that in the leader's heartbeats. On a slow link those wait behind the entries, so it always looked current. The reports between all nodes now carry the index. A read
replica may have no other link, and uses the age of the leader's reports. The first run with that fault moved the *leader*: the round trip to the lagging node's clients counted as the leader's distance.

A participant's polls wait in the same way. If more voters answer late than can be faulty, it now names its own link, and none of them.

## What was wrong at first

- **Reports at equal intervals missed a pause with the same period.** With 80 of each 100 ms, which is the period of a processor quota, the leader's timer fell into step with the pauses,
  and the replacement took 3.2 s. A saturated leader looked punctual to itself, and was replaced. Each interval is now shorter by a varying 0 to 30%.
- **The link that a majority needs hid packet loss.** With a fifth of the leader's messages late, three of four links are rarely late at once, and it led for over 30 s. One late link
  to a punctual node now counts too, if most links were late within 1.5 s.
- **The benchmark blamed a fault for the next one.** Writes that were due just before the next fault made a recovery read "never".
- **Each node's own timeout for a lost probe moved a leader in an outage of other companies.** The leader had lost a small probe, and counted as cut off 6 s before followers that had lost a large one. All now get the longer timeout.
- **A repeated batch's buffer was reused** while the second connection could still be reading it. A review found that.

## Results

The cloud case, 9 x 5 nodes at 44,000 writes a second on one machine of 32 cores, with each fault on for 4 s. Three runs each, alternating; the later version has other changes too. A cell has the longest
pause of the company's handoffs in ms, and the seconds until they held their limit again. About 4 s means "until the fault ended".

```sh
nerova bench --dir D --rate 44000 --warmup 4s --seed 1 --containers 200000 --fault-duration 4s --fault-interval 7s --faults KINDS
```

| The leader's fault | Before | After |
|---|---|---|
| Paused for 300 of each 350 ms | 737-1,492; 3.9-4.1 | 408-983; 1.2-1.3 |
| 150 ms more each way to other companies | 773-1,693; 4.2-4.3 | 567-757; 1.3-1.5 |
| 50 kB/s to other companies | 987-3,865; 2.4 to never | 741-1,394; 1.4-1.5 |
| Sends nothing to other companies | 1,816-2,684; 2.3-2.7 | 805-1,042; 1.1-1.6 |
| Paused throughout | 659-859; 0.5-1.1 | 714-868; 0.8-1.0 |
| 50 ms more for each sync | 45-114; 0 | **159-266; 0-1.5** |

- The other companies' handoffs paused for at most 585 ms, and held their limit after at most 1.2 s. Each later run had five transfers for these six faults and a stuttering follower, since a leader that is paused throughout is replaced by an election.
- **A slow disk got worse.** The move that now follows may cost more than the disk did, since a commit can do without the leader's copy. That was not examined.
- **A route that carries no batch can pause handoffs for over a second.** A shorter confirmation would also move leaders when other companies fail, because a follower's probes notice that up to 0.8 s later.
- The private figures of these runs say little. Most windows had late private writes in all companies when a fault ended, which rewrote and synced 45 files on the one disk, and the later version had more of them, with pauses of up to 143 ms.
  Clearing a fault now skips the nodes that it does not concern; the runs were not repeated.

One client read a record every 2 ms for 4 s, while its node was paused for 300 of each 350 ms. In three runs on a busy machine, the slowest read took 305 ms before and 22 to 24 ms after in Go, and 304 to 310 ms before and 39 to 58 ms after in Python.
What writing to the leader gains by itself was not measured: on one machine, the round trip that it saves is below the noise.

**Bursts of stolen time can still go unanswered.** On 45 machines in the cloud case, leaders moved four times in 180 s. One new leader then lost about one of its four cores for 100 s, with a private p99 of 40 to 100 ms, and stayed.
The logs do not show its figures. Its sampled delays were probably within the margin of 20 ms above 1.5 times the candidates' peaks, since those machines lost time too. A smaller margin was not tried.

## Moves that a late read caused

At 300,000 writes a second on one machine, `9c6b3ad7` had a handoff p99 of 240 to 279 ms, where `f40c6124` had 153 and 170 in its two runs on a quiet host. `preparation` had a p99 of 120 to 131 ms.

Without repetitions that stage fell to a mean of 1.4 ms from about 20; without writes to the leader it stayed at 15. A count showed 80 moves in 14 s, each after a late read. Reads are fast, so any short stall of a busy
node made one late, and the client waited only 5 ms more. Its handoffs then started again on a node without a key lease, which costs a round.

The first attempt scaled that wait by the latency of the late call's own lane, which is the reads', and changed little. The client now waits as long as the slowest kind of call in flight usually takes, and at most a fifth of
`SilenceTimeout`. Two runs on a busy machine then had one move in all, and a `preparation` p99 of 1 to 2 ms. A client with handoffs in flight leaves a paused node up to 150 ms later.
On a quiet machine, three runs of `495e1a8c` then had a handoff p99 of 127 to 133 ms, against 143 to 258 for `f40c6124`.
