# A lagging feed with `owner` kept a retracted event

**Found by** independent models that read the feeds.

**Symptom.** A company reserved a prefix, read an old movement, and lost the prefix. Its feed then omitted that movement's old retraction. A participant got no deletion at all after the loss.
Each retraction also read all later transfers of its container, and beyond 100,000 of them a former registrant was missed.

**Cause.** An upsert is selected by the owner at the time of the read, but a deletion by the owners up to its own entry. No epoch's configuration has the prefixes of participants.

**Fix.** A deletion reaches every owner from its row's entry until the present, and every feed if the history is too long to tell. The registrations of a long history are cached.
For a participant, the entry that last changed its row says which prefixes it lost.

**A second change of that row** hid the loss, because nothing seemed to lead to its earlier versions. A proposal does: it names the version that it expects. But the entry that enacts it is mostly
an approval or a readiness statement, with only the proposal's id. Under rule version 6 that entry's output names the previous version. Under version 5 the node reads back to the proposal, at most 100,000
entries for each participant, and caches the result. Past that limit it passes the deletion on, unless one company has had the prefix all that time. The copy is then still right, but a webhook can get
the deletion of a row that it never had. Doing that without the search would have posted other companies' old releases to every member that joined late.

**Tests.** `TestCopyThatLosesItsPrefixBetweenAnOldEventAndItsRetractionGetsBoth`, `TestEachTransferIsReadOnceForAllDeletionsOfAnOwnersFeed`, `TestRegistrationsBeyondTheScanLimitAreReportedAsUnknown`;
`TestParticipantGetsTheDeletionsOfALostPrefixAfterAnotherChangeOfItsRow`, `TestEveryEarlierVersionOfARowShowsItsLostPrefixes`.
