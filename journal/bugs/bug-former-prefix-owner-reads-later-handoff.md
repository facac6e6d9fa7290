# A prefix's former owner read a later handoff

**Found by** an independent model that tested the custody fixes.

**Symptom.** A company was cut off, a prefix was taken from its owner within 2 s, and that owner could read the next handoff.

**Cause.** The node trusted its lease for prefixes too, but a change of prefixes is enacted by its last approval, with no
delay.

**Fix.** An operation that a third company reads only as the prefix's owner always waits for a confirmation, which costs one
round of consensus. Delaying the enactment would change an outcome of rule version 2. An owner whose prefix was reserved
within the last 2 s can still be missing from the readers of a lagging node, [until rule version 3](bug-details-miss-a-reader-in-a-race.md).

**Tests.** `TestFormerPrefixOwnerReadsNoLaterHandoff`.
