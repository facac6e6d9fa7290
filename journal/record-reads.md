# Lists and reads of records

## One position for all pages

A list keeps a view of the state between its pages. The view is in one node's memory, and clients no longer all use the leader, so a second
`record list --page-token` would usually reach another node. That node therefore passes the request on. Rebuilding old state from the chain was
rejected on paper, because a record's entry does not link to its previous version.

## Speed

`test/readbench` read 3 million small records with scattered keys from one machine of 4 cores, beside 10,000 writes a second. Two runs each, in records a second.

| | 0.1.0 | Now | With frames of 8 KiB, one run |
|---|---|---|---|
| SDK, random keys | 24,400; 25,100 | 32,000; 36,600 | 64,300 |
| REST, random keys, 64 connections | 10,000; 9,200 | 9,700; 12,000 | 15,400 |
| SDK, pages of 10,000 | 30,400; 29,700 | 69,100; 56,700 | 106,400 |
| REST, pages of 10,000 | 24,100; 27,200 | 54,900; 48,900 | 78,700 |
| SDK, pages of 100 | 8,500; 9,500 | 15,700; 12,300 | 17,000 |
| Command line, records that were listed just before | 27,600; 35,100 | 132,000; 104,400 | 136,800 |
| p99 of the writes, ms | 16; 22 | 150; 25 | 23 |

The aims of 100,000 random reads and 200,000 listed records are met only from the cache: 141,000 and 253,000 over 100,000 records, on a busy machine. The first version of the
benchmark read only such keys, and flattered every figure.

An uncached record costs the decoding of a whole block, which is 57% of the profile of a list; the API's own code is small beside it. Frames of 8 KiB nearly double the
rates, but store 14% more bytes for good (`precompressed-blocks.md`), so they were not adopted. Reads may now take three quarters of the processors instead of half;
that change was not measured alone, and the cause of the one p99 of 150 ms was not found.
