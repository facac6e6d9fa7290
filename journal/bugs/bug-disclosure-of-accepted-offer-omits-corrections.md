# The disclosure of an accepted offer omitted the transfer's corrections

**Found by** an independent model that tested custody.

**Symptom.** The recipient read the replaced seal, and not the corrected event.

**Cause.** Those corrections are on the acceptance's record, and the node read the offer's.

**Fix.** An offer and an acceptance that form one event have the same sources, whichever is named. An offer with its own event type
keeps its own.

**Tests.** `TestCorrectionsAndDisclosuresCoverAllEntriesOfAnEvent`.
