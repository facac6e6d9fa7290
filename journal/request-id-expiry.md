# Request id expiry

No long run had lasted until request ids expired, and the state's tables grew with the stored ids. The question was
whether disk use, open files and memory level off, and whether P9 holds across the expiry. The machine was shared.

## A cluster with a window of three minutes

One company of three nodes took 10,000 requests a second for 20 minutes, each of one put. Half of the ids were UUIDv7, a
quarter UUIDv4 and a quarter text. One request in 50 was sent again after a random time of up to two windows. The leader was
killed and restarted after 8 and after 13 minutes. Each cell is the range over the three nodes.

| Minute | 3 | 6 | 8 | 12 | 17 | 19 |
|---|---|---|---|---|---|---|
| State, MiB | 65-70 | 116-124 | 115-140 | 141-159 | 149-213 | 99-155 |
| Open files | 40-41 | 43-45 | 43-47 | 48-53 | 48-63 | 43-48 |
| Resident memory, MiB | 398-481 | 662-698 | 709-733 | 740-779 | 715-800 | 744-801 |

The state rises and falls with compactions; 213 MiB was its largest sample. The log stayed at or below 113 MiB. The node that
was never restarted gained 3 MiB of memory in the last three minutes of load.

Of 11,930,100 requests none failed. 110,320 retries got their first position, among them every one inside the window.
46,203 later ones were refused as expired, and 46,053 ran again, none of them with a UUIDv7. The private chain held exactly
those executions and its two initial entries. `e2e.TestRequestsRunOnceUntilTheirIDsExpire` is a short form of this run.

## Many flushes in one window

A real window has 1,440 flushes, and that run had few. So the state store was driven alone, with the replica's pattern of
keys and ascending ids. Live data is constant after the first window.

| Flushes a window, ids a flush | Tables, MiB after one window | Later | Compaction for each id, later |
|---|---|---|---|
| 720, 1,000 | 1,448, 42 | 14, 41 after 1.5 windows | 10,605 bytes |
| 120, 50,000 | 248, 338 | 60, 317 after 3 windows | 246 to 527 bytes |
| 360, 1,000, random ids | 374, 24 | 15, 25 after 3 windows | 6,300 bytes |

The small tables are merged as soon as expiry begins, so their count peaks at the end of the first window, at two for each
flush. At most 1,000 are open. From then on a flush's table spans all ids, from the oldest deletion to the newest id, and
compactions rewrite them. In the first row that is 10 MiB for each flush, which is once a minute.

**Tried and dropped:** a table of their own for the leading deletions. Compaction fell to 268 and 3 bytes for each id in the
first two rows. But the first row kept 1,450 tables for good, and the second did not level off: 721 tables and 476 MiB after three
windows, still growing. Bounded disk use matters more than those writes.

## Whole buckets, and ids with wrong dates

One id dated 30 days ahead made the company refuse all new UUIDv7 ids once it was forgotten, because the newest
forgotten date was then in the future. Deleting ids one by one also cost a tombstone each.

A row now starts with a bucket number, and the store drops whole buckets. A dated id goes into the bucket of its own date
if that is later than the trusted time, so it is never forgotten before its date has passed. The trusted time follows the
leaders' clocks, but gains at most a sixteenth on the monotonic clock.

- With no gain at all, each outage would lengthen the retention for good.
- With a gain of 100%, the first proposal, a clock that jumps ahead forgets ids after half a window. A sixteenth costs a
  margin of 6% more rows instead.
- Taking the end of the dropped buckets as the newest forgotten date refuses every id if a company's first leader has a wrong
  clock. Each bucket therefore remembers its newest real date.
- After an idle time longer than the window, the first entry dropped the bucket that its own request was sent in, and
  that request never ran. One entry now adds at most half a window to the age.
