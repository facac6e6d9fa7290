# The cloud case on separate machines, after the pacing

## The question

On one machine, 45 nodes share one disk and 32 cores, so [pacing by queueing](queueing-pacing.md) sees queues that no deployment has, and no node is slower than another.
Only separate machines can answer these:

1. Does the cloud case at 44,000 writes a second have medians of 9 / 100 ms there, within the limits, also with two companies faulty?
2. Do leaders stay where they are on shared hosts, which moved them 28 times in 32 minutes before?
3. Does the new pacing of many voters hold for 31 x 3 nodes at 88,000 writes a second?

The smallest set for the first two is 45 machines of 4 cores and one for the load. The third uses the same machines, with two nodes on each, so it gives only an upper bound.
