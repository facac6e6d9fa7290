# Announced proposals

## Problem

A proposal is the proposer's vote, so [P8](../docs/guarantees.md#p8-a-company-never-contradicts-its-votes) lets it leave only after the proposer's commit. Each voter then commits its own vote.
The first of those commits was 6 ms of a handoff's 113 in [the cloud case](stages.md#where-the-time-goes-in-the-cloud-case), and is not part of its limit.

## Options

| Option | Verdict |
|---|---|
| Send the signed proposal at once | Unsafe. If the write is lost, the successor signs another block for that slot, which is evidence against an honest company |
| The proposer first commits a lease on its view, and a successor never proposes under it | Not built. It needs a new signed statement and a rule version, and each crash of the proposer's leader costs a view change |
| Voters vote on an unsigned proposal | Not built. An equivocating proposer leaves no evidence, and a lost write stalls its slot until a view change |
| **The proposer announces the block, and voters store their votes but send them only with the signed proposal** | Chosen. The two commits overlap, and what is signed and sent is unchanged |

The announcement and the signed proposal leave one commit apart, and travel equally long. So the proposal arrives when the voter's own commit ends.

## Hard cases

| Case | Rule |
|---|---|
| The proposer's write is lost, and its successor proposes another block | A voter replaces its reserved vote, which has never left. No view change is needed |
| The voter's leader changes | Its successor cannot know whether the vote has left. It treats it as sent, and resends it without the proposer's signature. Such a vote counts, but relays no proposal |
| `fastbft` proves a claim with the proposer's signature, which a restored vote would lack | `fastbft` has no announcements |
| A vote waited for every earlier record, and with overlapping slots one is nearly always in flight | A message can name the one write that it needs, in `global.Message.Prerequisite` |
| A leader that is cut off from its company would announce a whole window | An announcement waits for the write of the previous proposal |
| The successor puts an announced batch into a later slot, which voters refused as a repetition | A batch of a replaced block may move, but only once. Otherwise a liar could fill the logs without using a quota |
| A time floor is raised between the reservation and the vote | A reserved vote counts in `HighestSlot`, so the company is not idle and raises no floor |
| Commits suddenly took 250 ms, and the slot's timer, which the announcement now started, replaced an honest proposer | That timer starts again with the signed proposal |
| A proposer only announces | The batch and the slot time out as before |
| A lost announcement reached at most f voters, and no batch waits. A reserved vote relays nothing, so they were never idle again, and polls hung until the next write | A poll accepts any n - f idle companies, even without its own. If fewer remain, the idle ones join the suspicion, and the view change ends the reservations. Withdrawing a reservation would not help a restarted voter |

The agent drops announcements from a round trip of 80 ms on, and on congested links. They cost the proposer one more frame to each voter.

## Gain

Alternating runs on one machine, with the [method of the pacing](queueing-pacing.md#problem), after that change. Runs with over a stolen core are left out. A pair is the private and the handoff median in ms.

| Case | Before | Announced | Cores |
|---|---|---|---|
| Cloud | 12.0 / 113, 11.5 / 109 | 12.2 / 107, 10.8 / 103 | 14.5 in both |
| Cloud, in memory | 6.7 / 91, 6.5 / 90 | 6.5 / 86, 6.6 / 85 | 16.8, and 17.0 |
| The machine's disk, no delays | 9.5 / 49, 8.3 / 43 | 9.0 / 43, 8.1 / 39 | 13.5, and 13.3 |
| The same at 300,000 writes a second | 18.3 / 88, 16.9 / 86 | 17.8 / 80, 16.9 / 75 | 19.8 in both |
| 31 x 1 in memory, cloud, 10,000 a second | 8.5 / 129 | 8.4 / 123 | 21 in both |

`proposal` loses the proposer's commit, and `vote_commit` gains about 1 ms, because it ends with the slower of two commits.

## Open: a replaced vote has a signature

A reserved vote is signed when it is stored, so a company that replaces one has signed two votes for a slot, although only one leaves it. P8 says that it signs no two.
Storing the vote without its signature, and signing it when it is sent or restored, would close that gap for one signature on the handoff's path. It is not built.
