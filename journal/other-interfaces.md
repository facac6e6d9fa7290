# The audit, the export and the Python batcher

Each was limited by one core of its client. The goals were 2 million entries, 300,000 entries and 30,000 transactions a second. None is met yet.

## Figures

`139bd85` and `51ed022` ran in turn on an idle 32-core machine. The ledger had 1.10 million private and 0.27 million shared entries on one node. The export
wrote 716,000 lines to a pipe, and Python 3.11 enqueued 50,000 puts of 200 bytes. The changes to one interface were measured only together.

| A second | Before | After |
|---|---|---|
| Audited entries | 296,000, 290,000, 288,000 | 642,000, 516,000, 651,000 |
| Exported entries | 66,000, 70,000, 72,000 | 154,000, 129,000, 143,000 |
| Batched puts | 5,400, 4,800, 4,800 | 20,300, 18,900, 20,100 |

## Audit

Ranges of 8,192 entries are fetched, decoded and hashed on other goroutines, and batch signatures are verified there. Rows are prefetched as on a node.
What remains is one goroutine that executes both chains. Two lanes would at most halve that, and a private transaction may read the shared state at its
position, so the goal also needs the private chain divided by key. Neither is built.

## Export

Reflection took 11 µs for each entry, mostly to find that a field is unset. A cached layout of each message skips those, which REST gains from too, and four
goroutines format pages. The first guess was that this would suffice, but a list cannot request a page before it has decoded the previous one.
The export now follows a watch after its first page. The node also read entries for a full page and dropped those beyond the byte limit; it now reads 512 at a time.
One goroutine of the node still describes all entries.

## Python

`enqueue` encoded a transaction to measure it, copied it, and the request encoded it again. The batcher now keeps only the text. A `PendingError` decodes its transactions from that,
with numbers that format to the same bytes. Pickling a copy was rejected, because valid values such as a `defaultdict` with a lambda cannot be pickled.
The rest is spread over the recursive formatter, the futures and the collector.

## Unary and REST puts

They were profiled, and not changed beyond the layout. No function of ours takes over a tenth: allocation takes 18% of a unary put, and system calls 14%, the scheduler 13% and
JSON decoding 11% of a REST put.
