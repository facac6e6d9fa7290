# A slow page blocks the first copy of records

**Found by** an independent model that tested the sink.

**Symptom.** If a page of the first list takes over 2 minutes to write, the sink never fills `records`.

**Cause.** `replaceRecords` reads the next page only after it has written the last. The node then refuses it with `ABORTED`, and the sink starts again.

**Fix.** After an expired list, the next one has pages of a quarter of the size. Cost: the slow page is written more than once.

**Tests.** `TestSinkFillsRecordsAlthoughAFullPageOutlastsTheList`, with a simulated node.
