# A participant's connections

Each node of a participant dialed every voter. With 31 voters and 3,000 participants that is 93,000 TLS connections, each with a keepalive every second
in both directions, although a participant talks to one voter. Three are enough for the common case: the primary, and the two relays of the first retransmission.

## The idle chain

Three faulty voters that answer every heartbeat and deliver nothing look exactly like an idle chain. To bound the delay, a participant must hear f + 1 voters
within that bound, so it pays in connections or in handshakes. The options, computed for 31 voters and a bound of 15 s:

| Option | Connections | Handshakes a minute, for one and for 3,000 | Delay |
|---|---|---|---|
| Dial all after 5 s without a certificate, and stay | 31 | 0 | As before |
| Dial eight others briefly, every 12 s | 3 to 11 | 40; 120,000 | Under 15 s |
| The same with a growing interval | 3 to 11 | Towards 0 | Unbounded |
| Empty slots, so that the chain is never idle | 3 | 0 | Under 15 s, but every ledger grows, and the voters need a new rule |
| **Keep f + 1 until the chain has been busy for two minutes** | 11 | 0; at most 4 if a pause comes just after each close | Under 15 s |

A consortium of thousands is rarely idle for 5 s, so it has three connections when they matter.

- **The time since the last certificate is the wrong measure.** Three faulty voters can deliver an old slot every 4 s, and fall behind without limit. The age of
  the last slot's time counts instead. A participant whose clock is behind tolerates that much more delay, and one that is over 5 s ahead keeps f + 1 connections.
  With the time of arrival, `TestParticipantLeavesRelaysThatDeliverOnlyOldSlots` stays 4.5 s behind.
- **All participants see the chain stop at once.** 5,000 times eight handshakes are 1,290 for each of 31 single nodes, above their burst of 1,000.
  So each adds a random delay of up to 2 s. This was computed, not run.

## What depended on all the connections

- **The batch timeout** used the round trip of the slowest voter in the fastest quorum of the connected ones. Among three that is the slowest, so one voter
  that withheld its echoes raised the timeout: a censored write took 1.46 s after 4 s of that, instead of 0.49 s. The participant now remembers each voter's
  last round trip, and omits the f longest. The lowest of the three would have been simpler, but one near voter then makes every relay seem slow.
- **The status** has a third state, unknown. To keep the stall reason "more than f voters are unreachable", a participant dials all once when one of its voters fails on an
  idle chain, or when three have failed, and stays while more than f have. It does not notice voters that stop outside its set on an idle chain until it writes.
  Dialing each failed voter until it returns would have kept thousands of participants redialing it.
- **A leader that reaches no quorum hands over.** With three healthy connections, each follower would seem fitter than a leader that knows of an outage, and
  the leadership would circulate. So a follower also dials all after a failure, and keeps doing so while more than f fail.
- **The flood mode** of the tests would have reached only three voters. A voter to which the fault injection sends is now dialed.

## Measurements

In the simulator, with 31 voters (`-relay-voters 31`) and one participant:

| Case | Result |
|---|---|
| Two writes a second | 3 connections, and no handshake in a minute |
| The chain becomes idle | 8 handshakes, then 11 connections and none in three minutes |
| The first ten voters that it dials withhold, from a busy chain | The delivery takes 7.2 to 9.2 s, over nine seeds |
| The same, 7 s after that delivery | 0.02 to 5.5 s |
| The primary censors, and withholds its echoes | The write takes 0.65 s |

On real processes: `nerova cluster up --companies 31 --nodes 1 --participants 8`, on four cores that other tests shared. Processor time is from `schedstat`, in three
consecutive windows of 30 s of one cluster for each version. Sockets were listed every 15 s.

| | Connections of a participant | New ones | Its cores | A voter's cores |
|---|---|---|---|---|
| Before, idle | 31 | 0 | 0.0086 to 0.0093 | 0.059 to 0.064 |
| After, idle | 11 | 0 | 0.0064 to 0.0066 | 0.058 to 0.060 |
| After, `bench --rate 44`, one minute | 3 to 5 | 1.25 a minute each | 0.013 | 0.12 |

Eight participants are too few to show a voter's gain. The last row saturated the cores, and the cause of its handshakes was not traced. A participant leaves a primary after a timeout or
eight slow batches, and each change dials one further voter. So an overloaded consortium causes up to one handshake for every eight batches, and more while batches time out.
Nothing was run with thousands of participants.

A wrong guess: the test of old slots first delayed them by 2.9 s, which sufficed before the random delay was added, and then passed with only four of nine seeds.
