# The report log

## Problem

The contract recognizes the repetition of a recent transfer by the container's last 16 *live reports*. Rule version 3 keeps them in one row for each
container, but skips a report that has details and a whole second. The draft of version 4 closed that gap, so each handoff of the standard mix read and
rewrote a scattered row. At 300,000 writes a second, 9 x 5 nodes took 25.6 cores instead of 20.4, and collapsed. In the aged mix, whose times have
milliseconds, those rows were 65% of the shared lane under either version.

## Options

| Option | Result |
|---|---|
| Keep the rule of version 3 | A known wrong outcome stays, and so does the cost of milliseconds |
| A smaller row | Little gain. The benchmark's rows hold one or two reports; the cost is the cache miss, the flush and the merges |
| The last report in the container table, and a row only for a second transfer within 20 minutes | No room for milliseconds and type, and no gain under load |
| A later earliest time instead of reports | Rejects true moves of a company whose clock is behind |
| A log whose pages expire after 30 minutes | A copy that waits out its sender's outage would repeat the move. Deletion also needs a cursor and tombstones |
| **A ring of pages, linked by container** | Chosen |

A page covers 16 consecutive entries. The newest one has a fixed key and size, so the cache overwrites it in place; a page that grew would leave an obsolete
copy with each record. One spare bit of the container's table row says that its latest transfer has a record, and that its latest second bounds all its reports.
A transfer in a later second therefore reads no report. One in the same second follows the links through that second.
Anything else, such as an earlier time, a clock that is ahead, an offer or a correction, first merges the records into the old row, so the comparison exists once.

The ring holds the last 16.7 million entries in at most 293 MB, where version 3 keeps a row of each container for good. The price is a limit: a copy that
stays pending for longer than that is compared only with the container's earliest time.

## Measurements

`BenchmarkHandoff`, in CPU nanoseconds for each handoff on the lane, and on other threads. These are single runs on a busy machine.

| | Whole second | Milliseconds |
|---|---|---|
| Version 3 | 1,493 + 501 | 2,509 + 1,034 |
| Version 4 with rows | 3,124 + 1,431 | 2,401 + 995 |
| Version 4 with the log | 1,978 + 586 | 1,888 + 572 |

A test runs 60,000 random operations under both versions. They differ only where version 3 has deleted a report after 20 minutes, and the log still has it.

## Popular containers

That benchmark picks containers uniformly, and so hid the log's real cost. Under Zipf, a container moves several times in a second, and each transfer read a page for
each earlier one. That took 6.4% of a company's processor time, a third of its shared lane. 9 x 5 nodes took 22.4 cores at 300,000 writes a second, and release 0.2.0 took 20.7.

The lane now keeps a Bloom filter of 64 bits for each of the last 65,536 records, in a ring by entry index. It covers the giver, receiver and time of the container's
reports in that second. The check fell to 0.9%, and adding the filters costs 0.3%. A ring needs one miss for a read and none for a write; a table by container would need
one for each. A report from an earlier second still follows the links. A test compares the outcomes with and without the filters.
