# Review of the tests that changed after 0.1.0

## Problem

The work after 0.1.0 changed or deleted about 100 test files and parts of three checkers, each together with the code that it
tests. A reviewer who wrote none of it read each removed or changed line since 66d7d84, and planted bugs where a test looked weaker.

## Weakened, and restored

| Test | Weakness | Now |
|---|---|---|
| `TestProposerThatExceedsItsOwnQuotaIsReplaced` | It gained a censored load, so a view change came first. It passed with the voters' cost check disabled. | `TestVotersLimitAProposerToItsOwnQuota` has the old load under both rule versions, and fails with that bug. |
| The benchmark's read-back | It compared 8 bits of a seal and 23 of a write, and no seal if the outcome was unknown. Hash collisions skipped conditions. | It compares whole seals and 31 bits, and checks the conditions of at least the last million keys. |
| The benchmark's "overtaken creation" | The excuse is right, since writes in flight commit in any order. But nothing checked that the other write came first. | The read-back does, for a run of up to two million keys in a company. |
| The audit's anchor count | "At least 4" replaced "4". | It equals the company's batches on the shared chain. |
| `TestSegmentsAreKeptWhenTheStateIsMissing` | It looked only for the directory, and opened once. | It requires every file, over two openings. |
| A receipt after each write | It made 5 checks under rule version 2, instead of 100. | It makes 100, on 20 containers at once. |
| The importer | No test required that two spellings of a row have one identity. | A respelled file is skipped on a cluster. |
| The state store | Bit flips fell from 15 to 4 a file, writes on a full disk from 20 to 8, and large metadata had no test. | As before. |

The product passed every restored test unchanged.

## Changed, and sound

- The two tests of simultaneous dials assert in every round, on a controlled clock. `TestMeshConvergesWhenBothEndsDial` fails
  if each end keeps its own connection, and `TestLinkFollowsTheHighestTerm` fails without the comparison of terms.
- The test of failing views now bounds the recovery instead of the timeout, which may grow. One ending time could have passed by
  luck, so a new test tries five more. All recover within the same 4 s.
- Both tests of an epoch that ends below decided slots still require 30 later slots.
- The privacy scan waits only for its positive control.
- The console's tests cover what the one that they replace did. The importer's changed results follow its new rules, and its tests
  still require that nothing moves twice.

## Left as it is

- `TestFalseEvidenceIsRateLimited` now runs in one slot, because rule version 2 refills a rate limit by 100 ms for each slot that
  repeats the shared time. The old form admits all 1,000 transactions. A proposer that repeats a time thus lifts the rate
  limits of evidence and governance, and only their cost quota remains. Changing that needs a new rule version.
- The other old quota tests run only under rule version 1.
- `TestOnlyAQuorumSyncsEachEntry` allows 35 ms instead of 10 for a sync that no commit awaits, because those are now deferred.
- The fuzz tests of the company log require a stable round trip, but no longer a unique encoding.

## Faults found

- **A repaired log entry was kept only in memory.** Nodes that lost the same entry in turn had no copy left after a restart.
  The next frame now holds the entry. Rewriting the log from that entry on would have needed no new rule of the format, but could put
  hundreds of megabytes in one frame. 1,200 random schedules passed on both engines.
- **The first `/readyz` probe passed however long a private contract had hung**, because the hang was timed from the first check.
  Its test polled, and so could not see that.
- **`audit` ended on a 503.** It now retries 429 and 503 for 30 s.

## Wrong guesses

Two reproductions of faults of 0.1.0 seemed to fail still. One had an S3 mock that kept an object offline after a new upload, which
S3 does not. The other injected a read error at an offset that the new tables do not read. Both pass once corrected.

## A second review

Another reader checked what the first had left, and the changes that followed it.

| Test | Result |
|---|---|
| The older quota tests | Restored: all five run under rule versions 1 and 2. |
| The company log's fuzz tests | Restored: the current format has one encoding. |
| The memory test | Restored to 30 readers, under the lower limit of 1,536 MiB. It peaked at 936 MiB. |
| `TestCompanyWithOtherSharedCodeWaitsAndCatchesUp` | Restored: one company runs the stock executable from its first start, so it never activates the private contract. |
| `TestFreightTasks` | Sound. It skips only `commitment` entries, which nodes submit at any time, and still requires the next entry and the row count. |
| `TestOnlyAQuorumSyncsEachEntry` | Sound. Its clock is simulated, its counts are exact, and it still requires every node to apply within 10 ms. |
| The benchmark's read-back | Left. It compares every acknowledged write, and only its check of conditions forgets keys, to bound its memory. |
| Skipped tests | With `CI=true`, a missing `chromium`, `weed` or `/dev/shm` fails, and so does a skipped memory test. `.ci/run` passes `-planted`. The DCSA schema is not part of the repository, and its test skips only if the whole directory of samples is absent. |

## Changes at the freeze of rule version 3

| Test | Result |
|---|---|
| `TestBatchCrossesEachLinkOnceBetweenContinents`, `TestEveryCompanyKeepsUpWhenUnequalLinksCarryHalfTheLoad` | Both count bytes, and failed under version 3, whose batches carry request lists: 49 bytes for a list of one request. They now run under version 2 with their old limits, and under version 3 with those limits plus the size of the lists. |
| `StartAllowingExit` | Sound. Each caller still requires the exit's cause in the log. |
| The history recorder's readers | Left. Every member reads each operation, so its histories contain no `readers_changed`. The seeded custody model covers that. |

## The freeze of rule version 4

When version 4 became the default, tests that failed under it were pinned to version 3, which left the default without them.
A second review ran each under version 4. None showed a bug of the product.

| Pinned test | Why it failed under version 4 | Now |
|---|---|---|
| `TestNameOfARemovedCompanyNeedsItsID` | It requires that a return ends the epoch, and the company now first becomes a participant. | A second test has all four returns of a voter or a participant, as either. Another refuses their replaced keys. |
| The join with false snapshots | The promotion opens a second snapshot, and the first stays for 2 minutes after its download. | It runs under both versions. Waiting for one file was a wrong guess, and timed out. |
| A returning company's replaced key, by command | The node refuses a participant's old key for its missing endorsement first. | It runs under both, each with its reason. |
| The receipt and the stall status of a non-voting member | `--non-voting` is refused. | They also run with a participant. |

Retries across a restore and a recovery now run under both versions too. The sink test's wait for a disclosure makes it stricter, since its expected
rows then hold the reason.

These stay at version 3:

- The two tests of a pending request that proves invalid, because version 4 measures their request before its encryption.
- Five tests of a skip to a snapshot. Four passed one run under version 4. The fifth needs two snapshots, and a second admission within ten minutes opens none.
- Every test with `fastbft` among four companies, which version 4 forbids. `go test ./test/e2e -args -companies 5` is needed for that engine.

## The console's list after Back

`TestContainerListFiltersByKeyboardAndKeepsItsPosition` timed out once under load, and 20 runs on three busy cores did not repeat that. It waited for
an equal `scrollY`, which the browser changes for good when the stall banner or the count of problems above the list appears or vanishes.
The console had the same fault: it restored `scrollY`, so the list moved by the banner's height. Both now use the distance from the viewport's top,
and the test removes a banner, with which the old console times out. That this caused the one failure is not proved.

## Duplicates

A search for six or more repeated lines, outside generated code and the importer, found no repeated logic in the product, apart from the encoders of the two
frozen custody formats. Three repeated pieces of tests became functions.
