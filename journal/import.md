# Importing a file at most once

## Problem

The same move recurs for one container, so custody cannot tell last month's row from a new one. Request ids expire after a
day. An import can die between any two writes, and a private and a shared write are never atomic.

## What identifies a row

| Option | Failure |
|---|---|
| File hash and line number | Fixing one bad row makes every other row new. |
| All of the row's cells | A status column that changes between exports makes the row new. |
| Container and receiver | The next real move is never imported. |
| Container, receiver, event type and time; all cells if there is no time | Without a time, a private date that a spreadsheet spells anew makes the row new ([first-use.md](first-use.md)). |
| **Container, receiver, event type and time; location and seals if there is no time** | Without a time, a new move with the same shared fields is skipped, or rejected as ambiguous if its private cells differ. Both are reported, and `--batch` overrides them. |

The identity is computed from parsed values, so a file that a spreadsheet saved again is recognised. That left a hole: the
same bytes under another `--timezone` or column mapping had another identity. A second record, keyed by the raw cells and
written in the same transaction, now leads to the first.

## Finding the outcome after a crash

Storing the request id and asking for it later works for one day only. Instead the private record stores the container's
version, and the handoff expects it. It can then commit at most once, and the entry that produced the next version shows
whether it did, at any later time. No request id is stored.

A row that failed is run again only while its container is unchanged, as after a hold is lifted. Otherwise an old file's
rejected row would move a container that has since come back; `--retry-rejected` asks for that.

Rows that the custody rules exclude are not submitted. That keeps a wrong file's mistakes off the shared chain, and an
unknown container has no version to expect. In 0.1.0 the price was a second statement of those rules, in a client with one
goroutine for each container. [import-on-the-node.md](import-on-the-node.md) says why that was replaced.

## Measurements

50,000 rows on a 4 x 3 cluster, on a shared machine with a load average above 80. One run each:

| | Before the second record | With it |
|---|---|---|
| register | 2.2 s | 5.4 s |
| the same handoff file again | 1.3 s | 1.9 s |

The machine's load varied too much to attribute the whole difference. A handoff import was killed three times part way and
then run through a leader crash: all 50,000 containers ended at version 2, and the shared chain had no rejected entry.

## Reading files

`encoding/csv` reads to the end of the file after an unclosed quote, which would lose every later row. Records are read one
at a time, and parsing resumes on the next line. Of 57 generated variants of a sample (delimiters, encodings, titles, date
spellings), none was misread. One zero byte in a cell refused the whole file as UTF-16; now only the first bytes count.
