# A cancellation was ignored between CDT and CST

Found by an independent model that tested the import's fixes. A cancellation issued at 01:10 CST was `superseded` by its
original of 01:50 CDT.

**Cause.** An abbreviation with several possible offsets was dropped from the issue time.

**Fix.** `--timezone` selects the offset.

**Test.** `TestIssueTimesKeepTheirOffsetsAndSeconds`.
