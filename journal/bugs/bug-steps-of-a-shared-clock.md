# Steps of a clock that the archive shared deleted backups and misled `--until`

**Found by** an independent model that tested backups with random clock steps. A rerun of its workload showed the second and the third row, and tests confirmed all.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Times within the retention were deleted. | Two base backups under a fast clock vouched for it. | Pruning also reads the monotonic clock, and follows a step ahead only after one retention. | `TestStepsOfASharedClockExpireNothingWithinTheRetention` |
| A time that a fast clock had shown gave a ledger without 109 earlier writes. | Any omitted write that was dated over 10 s before the last restored one counted as that of a slow clock. | If the store's clock has stepped back too, and an earlier step ahead is as large, the time is ambiguous. | `TestTimeThatASharedFastClockHasShownOmitsNoEarlierWrite` |
| A restore held up to a second of later writes. | Their object was uploaded just after a step back, so its right time looked like that of a fast clock. | The store's time corrects nothing if it precedes a time on which both clocks had agreed. | `TestWriteThatIsUploadedAfterASharedClockWasSetBackKeepsItsTime` |
| A restore held a write that was sent 4 ms after `--until`. | A write under a fast clock counts from its upload, and S3 lists whole seconds. | Such a time counts from the end of its second. | `TestWriteOfAFastClockCountsFromTheEndOfTheSecondOfItsUpload` |

**Cost.** After a slow clock is corrected, expired backups can stay for one more retention. A shared slow clock makes its false times ambiguous if the company was once idle for as long as its offset,
or the clock was as slow before. In 300 s with many slow steps, 58 of 126 restores were refused, most by the earlier rule, and none was wrong.

**Still open.** [A leader that starts under the fast clock, and the ambiguous times](../limits-without-a-fix.md).
