# Import: stored facts instead of stored guesses

## Problem

The importer of 0.3.0 assigned each message to a move when it arrived, mostly by its event time, and stored the result. A change
alters that time, so the result depended on the order of arrival. The code had grown to 4,848 lines with nine known issues. Of 1,000
generated EDIFACT histories, 752 were right, one was wrong with the exit code 0, and 189 unambiguous ones were refused.

## Design

Each row is an immutable private fact. `resolver` derives a container's moves from the set of its facts and its senders' declared
rules. `reconciler` compares those with the last applied values and the ledger. Both are pure, so their tests run every arrival order
in memory: 14,400 orders of five messages, half of them with interruptions.

| Question | Chosen | Rejected |
|---|---|---|
| Where a binding lives | On the fact that created the entry | On the key. A new rule or a decision changes keys, and would orphan entries. |
| A container's state | One index, in pages of 16 entries | One record for each move: every import would read years of records, some from the archive. One unpaged record: 1,000 rows would rewrite it 2,000 times. |
| An operation of unknown outcome | Stored, and sent again by whichever import comes next | Waiting for the file that caused it, as before, which needed a rollback and an override. |
| When a source is stored | With `--identity` or `--source` | With any flag. A script that passes `+01:00` in winter and `+02:00` in summer would be refused. |
| A transfer that must be inserted | Held, with its plan | Withdrawing and repeating later moves, which loses their corrections and readers. |
| A reused document number | The whole group is held | Keeping the first original as desired. That writes entries while the facts contradict each other. |
| Records of formats 1 and 2 | A baseline with the recorded state, and aliases | Folding their reports again. 0.2.0 kept only the latest. |

## Wrong guesses

- **The `event` key can use the exact time.** A spreadsheet drops the seconds of every row, so fixing one seal held the whole file: 0 of 120
  generated trips settled. A row without seconds now takes those of the only other file's row in its minute.
- **A later CSV row merges into the earlier ones.** A rejected row with a booking in the seal column was then published by its own
  corrected version. A row now replaces its predecessor, and only values that were already sent survive an empty cell.
- **Equal moves can be merged by their final state.** A change of one report split them again, and recorded a second move with the exit code 0.
  A move that still has an instant which an amendment took from another is now held.
- **A repeated cancellation is always harmless.** With a reissue in the same minute it gives two results. The fold prefers the orders
  with the fewest repetitions.
- **`--apply` can force every field.** It then reverted manual corrections that its reason had not named. It now sends only the sender's
  new values, and restores the others only if there are none.
- **A container converts in one transaction.** 4,000 move records took 2.5 MB, and 600 waiting records over 1,000 clauses. The head now
  stores the next record to convert. Writing the pages before the head would have let two concurrent conversions mix theirs.
- **A prefix scan for each container is cheap.** Each scan sorts the state's unflushed rows.

## Time

A COARRI of 10,000 discharges, on 4 companies of 1 node and a loaded machine. The versions ran alternately, five times each.

| Version | Processor time of the importing node |
|---|---|
| 0.3.0 | 1.2 to 2.1 s, usually 1.4 s |
| First version, with a scan for old records of each container | 2.5 to 10.8 s |
| One scan for all containers | 2.1 to 2.9 s |
| No second read of the history after a container's only move | 1.8 to 2.6 s |
| Private updates in concurrent requests that fit pooled buffers; no general time parser in the resolver | 1.7 to 2.3 s |

One private request of 6 MiB gained nothing, because growing its buffer took 8% of the profile.

`BenchmarkImportVesselCall`, on 9 companies of 5 nodes and the same machine, alternately: 2.38, 1.83 and 1.90 s for 0.3.0, and 1.85, 2.36
and 2.16 s now. The ratio of the medians is 1.13.

## Results

Of 1,000 generated histories, 951 were right and none was silently wrong. The other 49 were held: 19 are ambiguous, and in 30 a transfer
arrived after later moves.

Under rule version 4, three further seeds gave 960, 950 and 964 right histories, none silently wrong and none refused without cause.
On 32 quiet cores, `BenchmarkImportVesselCall` took 1.10, 0.83 and 0.87 s for 0.3.0, and 0.99, 0.87 and 0.91 s now: a ratio of 1.04.

## An index that exceeds one transaction

A source's new zone or identity changed every entry of a container, so one update had all its pages. Above 2 MiB that failed, and so did
each later import, which derives the same change. Conversion, admission, labels and outcomes now all end their round when the update has
16 changed pages.

| Option | Result |
|---|---|
| Write as many changed pages as fit | A binding that passes between two entries can be split, and so can the zone of two versions of a row. |
| Shadow pages, or a marker in the head | A new stored format. |
| **Stop each step when the update is full** | Each stored state is valid. Options change for all facts of one event minute at once. |

For 3,000 recorded moves of one container on a loaded machine, a new identity took 2 s. A new zone took 384 s, because its corrections
commit one after another.

## Later wrong answers

- **The order of first imports survives.** A restore loses it, so an old file that was repeated after a newer one undid its correction.
  The row is now held if an entry of the lost period had its value. Skipping it would silently drop a true reversion. A row with an edited time is
  held beside an entry that has no fact. A row that never reached the ledger leaves no evidence, so the manual still asks for the original order.
- **A file that has the original shows that a row is no copy.** It must have both. Repeating the original's file released the held copy.

## Size

The design expected 1,700 fewer lines, and the importer grew by 1,200. The counts are all lines of the Go files in `importer` and
`importfile`, without tests.

| Version | Lines |
|---|---|
| 0.3.0 | 6,897 |
| Facts, resolver and reconciler | 8,108 |
| One parse of the options and of the file, one function that submits, and the three fixes above | 8,096 |

The conversion of old records (544 lines), sources (373) and the paged index (150) are new, and are most of the growth. Coverage, with that of
the nodes' processes, showed no dead code: the statements that the importer's tests miss handle errors, limits, restores and rare old records.

Seven functions look like remains of the heuristics, because they compare times or values. We disabled each alone, and none is redundant.

| Disabled | Failing tests |
|---|---|
| `holdPossibleCopies` | `TestCopyOfARowIsNoSecondMove`, `TestRepeatedImportsMoveNothingTwice` and others |
| `checkRepeatedEvent` | The same two |
| `restoreSeconds` | `TestCopyOfARowIsNoSecondMove`, `TestReportsInAnyOrder` |
| `holdPossiblyAmendedMoves` | `TestResolveMoves`, `TestReportsInAnyOrder` |
| `holdDivergedMoves` | `TestResolveMoves` |
| `checkRecordedInstants` | `TestMoveAtAManuallyCorrectedTimeIsHeld` and another |
| `checkSimilarEntries` | `TestCarriersCopyOfAGateInTakesNoCustody` and others |

A smaller importer therefore needs fewer promises: no conversion of 0.3.0's records, and a required id column.
