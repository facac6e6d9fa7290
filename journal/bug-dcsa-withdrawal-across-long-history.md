# A poller keeps the events of an annulled, very long history (open)

**Found by** a model that fixed the feed, from its code. A test on a running node confirmed it.

**Symptom.** A container has over 100,000 entries and is then annulled. The feed does not retract its early events. By the code, the same holds
for the moves of a reversed custody, and for a version that was corrected in between.

**Cause.** A projection holds at most `custody.MaxScannedEntryCount` entries, and the withdrawn events lie before them.

**What a fix needs.** The feed would have to walk the withdrawn entries in pieces, with a cursor inside one annulment. That has not been tried.

**Test.** `dcsa.TestPollerDropsTheEventsOfAnAnnulledVeryLongHistory`, which is expected to fail.
