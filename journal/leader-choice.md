# One rule for choosing the leader, and timeouts that grow

## Problem

Version 0.1.0 had three separate reasons to give up leadership: a sync stuck for 1.4 s, an apply 700 ms behind, and a full disk.
A leader with 60 ms of delay, 10% loss, a slow disk, a wrong clock or no link to other companies kept leading. Under overload
the first two reasons fired 30 to 40 times a minute. A majority with one disk of 1.3 s never elected anyone, because a campaign
had at most 1.2 s.

## Options

1. **Move when the leader's commit latency is high.** It cannot tell a slow leader from a slow or overloaded company, so it flaps.
2. **Try another leader and compare.** Each trial is a pause, and under overload all trials fail.
3. **Each node reports figures that do not depend on its role, and the leader compares them.** Built, as package `placement`.

The hard part of option 3 is that leading is itself a load, so any follower looks better than a busy leader. Three things deal with it.

- The processor figure is the kernel's run-queue wait and stolen time for each second of run time. A Go process that overloads
  itself queues goroutines, not threads, so its own load hardly shows there.
- Each node measures how late its own timer runs, and four times that is deducted from its sync time and jitter. The same
  figure extends the election timeout and the apply lag that a node may have.
- A successor inherits a count of transfers that have not yet helped, and each multiplies the wait by four. In the simulated
  case where the delay follows the role, that leaves three transfers in a minute.

## What was wrong at first

- **Round trips hid packet loss.** A report echoes the peer's newest timestamp. After a retransmission three reports arrive
  together, and the newest has no delay. A leader with a fifth of its messages 200 ms late was replaced after 11.7 s. Jitter now
  comes from each report's one-way transit time, and the same case takes 2.3 to 2.9 s.
- **Among equally lossy nodes one always looks good by chance** (175 ms against 75 ms), and leadership moved. No node now counts
  as better than the company's median.
- **Pairwise margins allowed a cycle of three.** A property test on random constant figures found it: to a preferred node, from
  there to a nearer but slower preferred node, and from there back. A successor must now be a node that would itself stay.
- **A busy leader's lowest round trip is high too.** The overload test moved leadership for "distance" until the timer delay was
  deducted there as well.
- **A heartbeat that arrived after its sender's resignation** made the receiver refuse the successor's pre-vote, so a transfer
  across regions ended with the old leader. Messages of a resigned term are now dropped.

## Timeouts

Doubling every timeout without a limit would make a company wait minutes after a long partition. Only a failed *vote* doubles,
because a vote starts only once a majority has answered. Pre-votes stay under 1.2 s plus the measured round trip. Reports flow
without a leader, so the first campaign already knows the voters' round trips and sync times.

## Overload, and a reboot under overload

With 27 nodes on two cores and 200,000 writes a second offered for a minute, there was no election after the first nine, and the
longest time without a certificate was 4.0 s.

A reboot of 27 overloaded nodes on four cores still took 20.2 and 24.6 s to the first handoff. The guess was more resignations. The
logs showed every leader elected within 2 s and then replaying: a flush was due after a number of entries or a minute, however long
those entries had taken. A node now also flushes after 3 s of work in its lanes, which gave 5.5 s. These are single runs on a busy machine.

## On separate machines

One company of five 4-core machines, with the fault on its leader. Each figure is one run, before the damping below.

| Fault | A new leader after |
|---|---|
| Killed | 0.03 s |
| Receives nothing | 0.7 to 0.8 s |
| 30 disk operations a second | 1.2 s |
| 60 ms of delay | 1.5 s |
| 10% loss | 1.8 s |
| Twelve busy processes beside it | about 2 s |

Under loss the resignation did not reach the successor, and another node won. Followers now pass it on.

Four companies of seven nodes, split 3 / 2 / 2 over regions 10, 25 and 25 ms apart, at 19,500 writes a second: version 0.1.0 had a p99 of 97 ms
for private writes and 303 ms for handoffs, and this version 35 and 144. Its first leaders happened to be near the clients. After the clients' region had
been cut off, three leaders returned after 5 s, for their processors, and the fourth after 18 s, for its distance. Losing a region paused writes for up to 1.2 s.

**Small gains moved leaders too often.** On 45 machines across continents, leaders moved twice a minute for 27 against 2 ms of processor delay, or 8
against 4 ms of distance, and each move paused that company's handoffs for 1 to 3 s. The time for which a gain must last now grows as the gain shrinks,
up to 20 s.

## The resulting thresholds

| Part | Measured as | Leadership moves if |
|---|---|---|
| Distance | Twice the round trip to a majority, plus the mean round trip to the nodes at which clients send their writes | Another node saves 10% and 5 ms more |
| Delay | The time of a disk sync, the time lost to retransmissions, and the time for which other programs or a hypervisor take its processors | The leader's is 20 ms above twice that of the company's median node |

The better node must stay better for a second, and for up to 20 s if it saves little. Delays that the node's own load explains do not count, since they would
move with the role. If all nodes are equally slow or equally cut off, the leader stays. If a move does not help, the
next one waits four times as long, up to about a minute.

A preferred node whose links were too slow for large messages waits for a minute, and twice as long after each recurrence.

A node is not silent while a large message is arriving from it. The followers wait up to 5 s for one message of the leader, then
elect another leader, and wait twice as long the next time. A leader waits as long for a request that a follower forwards.
The wait returns to 5 s once no message has been slow for one to five times its current length.

An election gets the time that its voters' disks and links have recently needed, and that time doubles after each failed vote.
An election therefore ends at any speed. The timeouts return to normal within seconds of the delays ending.
