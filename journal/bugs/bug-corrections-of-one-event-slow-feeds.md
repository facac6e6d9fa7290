# Many corrections of one event slowed every feed

**Found by** an independent model that tested the fixes of feeds and sinks.

**Symptom.** Each correction of an event made a feed read and decrypt all earlier ones twice.

**Cause.** The [outline](bug-one-container-stalls-every-sink.md) selected every correction of a deciding event.

**Fix.** It keeps which fields each correction of a movement or a remark sets, and its access. A query reads only the last setter of each field, and
those that decide the access and the time's limit. An unreadable correction is examined again once its container has changed.
Cost: an outline takes 120 more bytes for each such correction, and is dropped when a key is installed.

The time of a registration also limits the starts of later custodies. Those only follow it to its earliest time until another custody changes, so
for each such run of corrections a query also reads the first and the earliest.

A transfer's corrections can move the starts of both neighbours, but only towards their own claimed times. Of each run of confirmations a query therefore also reads those with the first, the earliest
and the latest time, and no other proposal. Random histories then showed an older fault: a time that was corrected to exactly its commit time ignored the limit of the previous custody. Now every corrected time checks it.

**Still open** if two companies correct several transfers in turn, correct one whose offer is a separate event, or transfer a container thousands of times. Each run is then short, and a start depends on
the order of all of them. Computing the starts from the outline would be a second interpreter of histories, and still linear for each change.
A limit on corrections under rule version 5 would bound that, but would refuse valid imports, and leave the cost of long custodies.

**Tests.** `TestFeedReadsFewEntriesForEachCorrectionOfOneEvent`, `TestOutlinedReadsAgreeForOftenCorrectedEvents`,
`TestFeedReadsFewEntriesForEachCorrectionOfARegistration`, `TestFeedReadsFewEntriesForEachNewTimeOfARegistration`, `TestOutlinedReadsAgreeForAnOftenCorrectedRegistration`,
`TestFeedReadsFewEntriesForEachConfirmedCorrectionOfATransfer`, `TestFeedReadsFewEntriesForEachNewTimeOfATransfer`, `TestOutlinedReadsAgreeForOftenCorrectedTransfers`,
`TestOutlinedReadsAgreeForATimeThatIsCorrectedToItsCommitTime`; open: `TestFeedReadsFewEntriesForEachNewTimeOfTwoTransfersInTurn`.
