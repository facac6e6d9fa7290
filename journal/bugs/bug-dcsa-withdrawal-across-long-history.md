# A poller kept the events of an annulled, very long history

**Found by** a model that fixed the feed, from its code. A test on a running node confirmed it.

**Symptom.** A container had over 100,000 entries and was then annulled. The feed did not retract its early events. The same held
for the moves of a reversed custody, and for a version that was corrected in between. A page could also both list and retract a version.

**Cause.** A projection holds at most `custody.MaxScannedEntryCount` entries, and the withdrawn events lay before them.

**Fix.** For such a reversal or annulment, the feed walks the history backwards without keeping it, and retracts every version of each withdrawn
move, with a cursor inside that entry. For a correction or a retraction, it projects only the entries that concern the event. A page drops a version that it
retracts. Each such page reads over 100,000 entries, and can name ids that were never listed.

**Tests.** `TestPollerDropsTheEventsOfAnAnnulledVeryLongHistory`, `TestPollerDropsTheEventsOfAReversedVeryLongCustody`.
