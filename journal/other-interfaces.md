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

The second set of changes ran in turn with `e0a8ef4b` on the same kind of machine. Four companies of one node had 0.78 million private and 0.19 million shared entries, of
which half were registrations. The puts came from 256 callers for one second, and their figure is all of the node's processor time, with its handshakes and idle work.

| | `e0a8ef4b` | After | Goal |
|---|---|---|---|
| Audited entries a second | 507,000, 520,000, 523,000 | 804,000, 759,000, 769,000 | 2,000,000 |
| Exported entries a second, JSON Lines | 156,000, 151,000, 158,000 | 177,000, 183,000, 163,000 | 300,000 |
| The same as CSV | 123,000, 125,000, 125,000 | 181,000, 171,000, 166,000 | |
| Batched Python puts a second | 22,000, 22,600, 21,200 | 26,300, 24,900, 21,600 | 30,000 |
| µs for a unary put | 101, 107, 104 | 95, 100, 108 | 40 |
| µs for a REST put | 243, 245, 231 | 227, 235, 241 | 55 |

On 11 shared cores, a unary put took 85 to 105 µs and a REST put 128 to 174. We did not find out why REST costs more on 32.

## Audit

Ranges of 8,192 entries are fetched, decoded and hashed on other goroutines, and batch signatures are verified there. Rows are prefetched as on a node.

Each chain then got its own goroutine and state lane. The private lane queues markers, anchors and restores for the shared one, and waits for it only before a
shared read or a custom contract. Every queued task precedes the entry at which the private lane stops, so an error of the shared lane is the first fault.
The old and the new audit returned the same text for 30,000 ledgers with one or two flipped bits, among them 1,492 different errors.
On a busy machine, 1.55 million entries took 2.2 s instead of 3.1, and 2.79 million with 1.9 million rows 4.6 to 5.6 s instead of 6.2.

Of the last, the node's scan of its state takes 0.8 s before any page is fetched, the private lane 2.4 s, and the auditor's own scan 0.5 s. A shared entry takes
3.5 µs on the general path. The node's batch path would take a third of that, but the audit is the only check of that path against the rules on a real ledger.
So the goal needs a summary that streams its digest, a private chain divided by key, and a faster general path.

Predicting keys on the page workers and reusing the expected entry looked like 30% of the private lane. It gained nothing (4.7 to 4.9 s against 4.6 to 5.3), because
the cache misses on the page moved to the next reader. It is not kept.

## Export

Reflection took 11 µs for each entry, mostly to find that a field is unset. A cached layout of each message skips those, which REST gains from too, and four
goroutines format pages. The first guess was that this would suffice, but a list cannot request a page before it has decoded the previous one.
The export now follows a watch after its first page. The node also read entries for a full page and dropped those beyond the byte limit; it now reads 512 at a time.

For 1.5 million entries, the client's processor time then fell from 17 to 9 s for JSON Lines, and from 37 to 15 s for CSV, with identical output:

| Change | Saved, of the profile |
|---|---|
| The formatter reads generated structs with `reflect` instead of `protoreflect`. 150,000 random messages of all 100 types format as before. | 3.6 s |
| A 64 MiB ballast, since the heap is tiny | 2.5 s |
| The end of the export is found without a regular expression | 0.6 s |
| The formula pattern runs only on cells that can match | About 15 s of CSV |

One goroutine of the node still reads (24%), describes (40%) and encodes (27%) all entries, and sets the rate. Fewer allocations there changed little, and a fast path
in the check for invalid UTF-8 would save 2%. More goroutines for one page would bypass the share of processors that admission gives to watches. Parallel ranges in the
client would respect it, but need cursors that the client makes up, which a node refuses around an offline recovery. Neither is built.

## Python

`enqueue` encoded a transaction to measure it, copied it, and the request encoded it again. The batcher now keeps only the text. A `PendingError` decodes its transactions from that,
with numbers that format to the same bytes. Pickling a copy was rejected, because valid values such as a `defaultdict` with a lambda cannot be pickled.
Testing exact types first and skipping unset fields without bytecode then saved about 4 of 41 µs. A third of the rest is full collections over the caller's futures, each
of which has a `Condition`. One shared `Condition` would break `Future.result`, which does not expect a spurious wakeup.

## Unary and REST puts

They were profiled, and not changed beyond the layout. No function of ours takes over a tenth: allocation takes 18% of a unary put, and system calls 14%, the scheduler 13% and
JSON decoding 11% of a REST put.

## Against release 0.3.0

Each command and call ran on `ccb60d1` and on `e0a8ef4b`, with 1.5 million entries on a busy machine. Lists, histories, receipts, watches and puts were faster or
within the noise of about 20%. Two things were slower. Every command started 5 ms later, because two patterns of the importer had counted repetitions; that is fixed.
A sequential Python read takes 305 µs of the client instead of 270, which no single function explains. A first `record list` still decodes one block for each record, at 45 µs.
