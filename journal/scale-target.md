# The scale target

## The question

Do 31 voters of three nodes and 300 participants commit 88,000 writes a second within the limits, with syncs of 2 ms, round trips of 20 ms between companies, and ten voters faulty?
One 32-core machine cannot answer that. [The voters alone](many-voters.md) take 24 of its cores at half the rate, and [150 participants](relaying-for-participants.md) saturate it.
From those costs, the smallest set is 31 machines of 4 cores with three nodes of different voters each, 20 with 15 participants each, and one for the load.
