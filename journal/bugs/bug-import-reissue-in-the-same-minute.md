# A reissue in the minute of its cancellation was lost

**Found by** an independent model that tested the import.

**How it showed.** One file had both messages. The move was retracted, and the exit code was 0. After an upgrade, importing such a file again did the same.

**Cause.** The reissue was taken for the original that the cancellation had overtaken.

**Fix.** An original that the record of the move lacks is the reissue. If it is the latest recorded report and no cancellation is recorded, either reading
is possible, so the cancellation is `ambiguous_row` and must be imported alone.

**Test.** `TestOriginalsAfterAmendments` and the generated histories of `TestAmendedMovesSurviveLaterFiles`.
