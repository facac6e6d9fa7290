# Messages of one minute lost their order

**Found by** an independent model that tested the import.

**How it showed.** A cancelled damage stayed, a change after a replacement was lost, or a reissue was `SKIPPED` without a move, each with the exit code 0.

**Cause.** Reports with one issue time were sorted by function, so a reissue preceded its cancellation.

**Fix.** A reissue stays after the cancellation with which it arrives, and a change after its replacement. Between files the order can be unknown.
Such a message is `superseded`, and `--retry-rejected` runs it.

**Test.** `TestChangeAfterAReissueOrAReplacement` and `TestMessageInTheMinuteOfAnEarlierCancellationNeedsARetry`.
