# The backup lag stayed at 1 ms after a fast clock was corrected in an outage

**Found by** an independent model that tested backups.

**Symptom.** A node started with a clock 2 hours ahead while the archive was down. After the correction, the status and the metric showed no lag, so no alert fired.

**Cause.** The lag began at a wall-clock time from the log or from the progress file, which then lay in the future. Once the clock reached it, the lag also started again.

**Fix.** Such a time becomes a monotonic one, no later than the present. A later stamp replaces it only once the archive has the pending entry.
A tester then found that the lag began again at a restart with the corrected clock, so the file has the age too (`TestLagOutlastsARestartWithACorrectedClock`).

**Test.** `TestLagOfAnOutageOutlastsTheTimeOfAFastClock`. Virtual time cannot step, so only the finder's script covers the step itself.
