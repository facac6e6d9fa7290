# After an outage, a participant's automatic batch is refused as a whole (open)

**Found by** an independent model that tested the SDKs' batches in outages.

**Symptom.** 900 valid registrations with remarks timed out as `PENDING` at a participant. After the outage, the batch got the final refusal that it exceeds 127 KiB. None ran.

**Cause.** The node checks that limit only after the encryption, which waits for the consortium. The SDKs form batches of up to 1 MiB, and divide none that has timed out.

**Fix.** None was attempted. The node could refuse at once a request whose estimated size after encryption exceeds the limit, or tell the SDKs its limit.
Other refusals that need the shared state, such as for over 100 readers, should act alike; that was only read.

**Test.** `TestFirstSharedBatchIsWithinTheLimitOfAParticipant`, which is expected to fail.
