# The scale target

## The question

Do 31 voters of three nodes and 300 participants commit 88,000 writes a second within the limits, with syncs of 2 ms, round trips of 20 ms between companies, and ten voters faulty?
One 32-core machine cannot answer that. [The voters alone](many-voters.md) take 24 of its cores at half the rate, and [150 participants](relaying-for-participants.md) saturate it.
From those costs, the smallest set is 31 machines of 4 cores with three nodes of different voters each, 20 with 15 participants each, and one for the load.

## Method

`scripts/trial-consortium` founded the consortium at `a01e4eff`, and injected the syncs' and the companies' delays inside the nodes. One `nerova bench --profiles` on 8 cores sent the standard mix
over 100,000 containers for 20 s, half of the handoffs from participants. Each case ran once. The hosts were contended: they stole 0.5 cores of the median machine and up to 2.5, and a user-space tunnel carried all traffic.

## Results: missed

| Case | Committed a second | Voters' private p99, ms: median company, worst window | Handoff p99, the same | Participants |
|---|---|---|---|---|
| 88,000, links of 1,000 Mbit/s | 87,100 | 122, 401 | 647, 6,259 | 21,187 operations without an outcome in 30 s, and 6,255 refused |
| 44,000 over 20,000 containers | 43,900 | 113, 391 | 590, 1,065 | 4,116 without an outcome in 10 s, and 265 refused |
| 88,000, participants stopped | 88,000 | 75, 199 | 354, 537 | |
| The same with ten faulty voters, the proposer among them | 88,100 | 52, 131 | 399, 778 | |
| 2,000, participants stopped | 2,000 | 73, 111 | 283, 532 | |

No answer was wrong. The voters sustain the rate with ten faulty, on about 1.3 cores of each machine, but not within 50 / 250.

The last row shows the first bottleneck: at a fortieth of the load, a private write still took 24 ms at the median, and a handoff 200 ms. So these machines could not have shown the target at any rate.
A lone sync had a p99 of 2 to 28 ms before the added 2 ms. We did not separate the stolen time from the tunnel. The second is the pacing of 31 voters, which adds two intervals of 48 ms to a handoff's p99.

At 44,000 writes a second, nine of ten sampled participants were within a second of the voters, and one was up to 4 s behind. One machine with 15 participants had 1.7 cores stolen beside 1.7 busy ones.
That such machines caused the missing outcomes is likely, and not proved.

## Participants that fall behind together

With the default link rate of 100 Mbit/s, the load never started. The voters' 50,000 registrations exceeded the 32,768 entries that a relay keeps for deliveries, so most participants had to fetch.
They needed over four minutes for 139,000 entries, while the voters sent 95 MB/s. A node's fetches share an eighth of the link rate, so with a hundred participants on each a request waits for many seconds.
The fetcher was written for voters: each of its 24 chunks could time out within a second, and then went to eleven more sources.

A participant now repeats only its first missing chunk, at one more source after each timeout. While that chunk finds no source, the others time out too: their lost requests had otherwise occupied every voter for 10 s. With that, the next registrations still left some participants over 5 s behind, which ended the generator's start.
The gain is therefore shown only by the count of requests in `TestParticipantRepeatsOneChunkWhileItsFetchesWait`. Even without waste, 93 nodes serve 145 MB/s of fetches at that link rate,
and 300 participants need about 540 at 8,000 handoffs a second. The manual now says to state the real rate.
