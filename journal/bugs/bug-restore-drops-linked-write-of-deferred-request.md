# A restore dropped the linked write of a handoff with details

**Found by** an independent model that tested backups.

**Symptom.** A handoff with a seal and a put was pending in a backup, and then committed. After a restore of that backup the transfer stood, and the record did not exist.

**Cause.** Such a request waits unprepared. The request list of the lost batch removed it as a whole, whereas a prepared request has its linked writes in the outbox.

**Fix.** If the digests match, its linked writes move to the outbox, and run at that marker unless a later write has superseded them. That is part of apply rules 6, which every restore starts.

**Test.** `TestLinkedWritesOfADeferredRequestRunIfTheLostGenerationHasCommittedItsTransfer`.
