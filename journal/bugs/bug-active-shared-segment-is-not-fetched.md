# A lost block of the active shared segment was not fetched from other companies

**Found by** an independent model that tested the core.

**Symptom.** After one flipped bit in a company of one node, feeds stopped at that block, and every `backup create` and catch-up failed until the segment was full.

**Cause.** `FetchSegment` could describe only a sealed segment, so the repair did not call it for the active one.

**Fix.** The repair passes the range and the root of either kind to the code that a restore uses for the same purpose.

**Test.** `TestActiveSharedSegmentIsRepairedFromOtherCompanies`.

**Still open.** If no other company has the block, as in a consortium of one, copies still fail (`TestLedgerWithABlockOfItsActiveSharedSegmentThatNoCompanyHasCanBeCopied`).
The private chain is sealed early in that case. The shared lane runs apart from the log, so its seal needs a new record with a shared position, which was not attempted.
