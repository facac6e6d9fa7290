# A copied segment stopped catch-ups and backups during an archive outage

**Found by** an independent model that tested [the copy of an archived segment for an increment](bug-increment-waits-for-the-archive.md). No release had the bug.

**How it showed.** Two nodes had copied segments 7 and 8, and also had those from 15 on. The third lost its disk. Its catch-up and `backup create` failed
with "no copy of the segment has an intact header" until the archive returned. Nothing was lost.

**Cause.** A copy of the ledger skips only the leading segments that its source lacks. It therefore required 9 to 14, which only the archive had.

**Fix.** The node marks each requested segment with an empty file, `copied-N`, until it archives the segment again. The inventory of a snapshot or a
discarded ledger lists a marked segment among the archived ones as absent, as it was before the copy.

Another independent model then raised `local_size`. The nodes fetched 0 to 6 and kept the gap, because they continued below their first local segment.
They now fill the gap first.

**Rejected.** Skipping everything up to the last absent segment needs no marker. But that segment may have been deleted before its upload, and the copy
would then omit it and earlier ones that the archive never had.

**Cost.** The scrubber still starts at the first local segment. Until the node archives the copy again, the scrubber looks up the segments of the gap in the
archive, reads some of them, and warns while the archive is down.

**Tests.** `TestGapAfterARequestedCopyReturnsToADiskWithRoom`, `TestCopySkipsTheGapAfterARequestedCopyButNotADeletedSegment`.
