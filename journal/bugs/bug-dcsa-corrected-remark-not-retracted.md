# A poller kept an event that had left the feed

**Found by** an independent model that tested the freight functions.

**Symptom.** Customs corrected the type of its `INSP` remark. The feed dropped the event, but named no retraction. In a container
with over 100,000 entries, the feed also left out events and their changes.

**Cause.** The remark was filtered by its present type before its replaced version was computed. For a long history, an empty
projection was taken for the real one.

**Fix.** The type only decides whether the new version is listed. A long history falls back to the entries between the event and
its change, or else to those two alone.

**Tests.** `TestPollersDropEveryEventThatIsNoLongerTrue`, `TestPollerFollowsChangesAcrossAVeryLongHistory`.
