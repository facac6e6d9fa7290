# Many corrections of one event slowed every feed

**Found by** an independent model that tested the fixes of feeds and sinks.

**Symptom.** Each correction of an event made a feed read and decrypt all earlier ones twice.

**Cause.** The [outline](bug-one-container-stalls-every-sink.md) selected every correction of a deciding event.

**Fix.** It keeps which fields each correction of a movement or a remark sets, and its access. A query reads only the last setter of each field, and
those that decide the access and the time's limit. An unreadable correction is examined again once its container has changed.
Cost: an outline takes 80 more bytes for each such correction, and is dropped when a key is installed.

**Still open** for a registration or a transfer: each correction of it moves the starts of its neighbours, so the result depends on all of them.
A limit on corrections under rule version 5 would bound that, but would refuse valid imports, and leave the cost of long custodies.

**Tests.** `TestFeedReadsFewEntriesForEachCorrectionOfOneEvent`, `TestOutlinedReadsAgreeForOftenCorrectedEvents`; open:
`TestFeedReadsFewEntriesForEachCorrectionOfARegistration`.
