# A lagging feed with `owner` kept a retracted event

**Found by** independent models that read the feeds.

**Symptom.** A company reserved a prefix, read an old movement, and lost the prefix. Its feed then omitted that movement's old retraction. A participant got no deletion at all after the loss.
Each retraction also read all later transfers of its container, and beyond 100,000 of them a former registrant was missed.

**Cause.** An upsert is selected by the owner at the time of the read, but a deletion by the owners up to its own entry. No epoch's configuration has the prefixes of participants.

**Fix.** A deletion reaches every owner from its row's entry until the present, and every feed if the history is too long to tell. The registrations of a long history are cached.
For a participant, the entry that last changed its row says which prefixes it lost.

**Still open** once that row changes again, because nothing leads to its earlier versions. Passing every deletion from before the last change would post other companies' releases to its webhooks.

**Tests.** `TestCopyThatLosesItsPrefixBetweenAnOldEventAndItsRetractionGetsBoth`, `TestEachTransferIsReadOnceForAllDeletionsOfAnOwnersFeed`, `TestRegistrationsBeyondTheScanLimitAreReportedAsUnknown`;
open: `TestParticipantGetsTheDeletionsOfALostPrefixAfterAnotherChangeOfItsRow`.
