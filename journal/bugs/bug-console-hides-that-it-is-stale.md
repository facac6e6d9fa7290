# The console showed stale or partial data without a notice

**Found by** an independent model that used the console.

**Symptom.** A participant on a slow link showed no hold and, at times, no notice. A notice could be above the viewport. The count of
unreadable containers read as a total. The drawing froze silently while it had the focus.

**Cause.** The status reported a lag only above 8,192 entries, and the pages did not say what they had left out.

**Fix.** A participant reports a lag of over 4 s until it applies a slot in time, and names a slow link as a cause. Notices stick to the
top. The count says "so far" before the last page. The drawing says that it is paused.

**Tests.** `TestParticipantReportsALagSteadilyUntilItAppliesASlotInTime`, `TestParticipantOnASlowLinkSaysThatItIsBehind`,
`TestLongListHasATrueCountTheFocusAndANoticeInView`, `TestFiltersAndDetailsShowWhatTheyHold`.
