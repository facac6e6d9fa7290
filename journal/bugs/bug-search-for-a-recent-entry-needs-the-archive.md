# Feeds could not resume at a recent entry while the archive was down

**Found by** an independent model that tested the operator's tools. The model that fixed it found the case of the DCSA feed.

**How it showed.** `/v1/entries?after=shared:N` for the newest entry answered 503, and a watch delivered nothing. So did a DCSA poll by `eventCreatedDateTime`.

**Cause.** Both ran a binary search over a whole chain, whose middle is usually archived. So did the search for the weave entry against which
a node that is far behind verifies its custom contracts, which only a unit test has shown.

**Fix.** `SearchChain` searches the local entries first. It costs a second binary search, over the catalog.

**Tests.** `TestFeedsResumeAtLocalEntriesWithoutTheArchive`, `TestWeaveSearchNeedsTheArchiveOnlyUpToTheFirstLocalEntry`.
