# The correction of an acceptance let its offer move the container again

**Found by** an independent model that tested rule version 3 before its release.

**Symptom.** With clocks 2 minutes ahead, a carrier offered a container with a `GTOT`, and a port accepted with a `GTIN`. They corrected the
time of the `GTIN`. After a round of three companies, the repeated `GTOT` committed.

**Cause.** A correction deleted both live reports of the transfer, although it replaces the time of one event. Requests had the same fault,
and a correction of the offer deleted the acceptance's report. Reversals withdraw both events, and retractions concern no transfer.

**Fix.** Each live report says which event it dates, and a correction changes only the reports of its event. Two related gaps are closed too.
A new time with milliseconds is compared in place of the old one. An offer's row now says whether the contract can compare it, so an offer or a
request with a whole second and no details is recognized.

**Cost.** 2 to 6 more bytes for each live report. An offer and its acceptance now always count as two of the 16 reports.

**Tests.** `TestCorrectionOfAnAcceptedTransferReplacesOnlyTheTimeOfItsEvent`, `TestBothReportsOfAnAcceptedTransferAreNotRepeated`.
`TestLiveReportsAndForecastsFollowTheModelOnRandomSequences` now also draws corrections, reversals and whole seconds.
