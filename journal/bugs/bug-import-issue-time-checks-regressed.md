# The checks of EDIFACT issue times broke correct files

**Found by** an independent model that tested [those checks](bug-import-change-assigned-to-a-later-original.md). No release had them.

| How it showed | Cause | Fix |
|---|---|---|
| A cancelled load moved custody, and a reissue was `SKIPPED`. | A second cancellation of a move without an entry waited for a reissue. | The rule is removed. |
| A file that gave all earlier messages its issue time retracted the standing move. | The reissue had another key than its change, so the change was rejected and the cancellation ran alone. | A change after an original with its issue time and event is not checked. |
| A late gate-out was `ambiguous_row`. | The check did not read the gate-in between the two moves. | It reads all event types. |
| The replacement of a cancelled move was `ambiguous_row`. | Any move within 24 hours counted as another candidate. | The number and the time of its own original decide, unless the other move has that number. |

**Cost.** A cancellation that overtakes the reissue of a move without an entry is lost again (`TestCancellationThatOvertakesItsReissueRuns`).

**Not fixed.** Two rejections remain in files that repeat earlier messages. A change of a reissue to a former time of the cancelled move is `ambiguous_row`, as it
is without the repetition. A reissue is `retracted` if 0.2.0 imported the original and a change of its time
(`TestReissueOfAMoveThatAnEarlierReleaseChangedRuns`). We attempted neither fix.

**Test.** `TestAmendmentThatCanConcernAnotherMove`.
