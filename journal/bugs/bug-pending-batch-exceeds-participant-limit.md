# After an outage, a participant's automatic batch was refused as a whole

**Found by** an independent model that tested the SDKs' batches in outages.

**Symptom.** 900 valid registrations with remarks timed out as `PENDING` at a participant. After the outage, the batch got the final refusal that it exceeds 127 KiB. None ran.
The limits on proofs, cost, readers and history reads acted alike.

**Cause.** The node checked those limits only in the preparation, which waits for the consortium. An SDK divides no batch that it has reported as pending.

**Fix.** Before a node defers a request of several transactions, it prepares that request in its own state, and refuses it if it exceeds a limit. Both SDKs then halve it as usual.
The Go SDK also ends a shared batch at 64 KiB, which saves most of those round trips, and helps with nodes of 0.4.0.

**Cost.** A request that waits for a second is prepared twice, and its deferral can follow up to 3 s later.

**What failed.** Our first check ran beside the deferral. The refusal of a deferred request is a shared entry, so in one run of five it stayed pending for the whole outage.
Counting every key grant, as a leader with no cached key would, could refuse a valid request with many sets of readers, so the check uses the node's own keys.
It then used up the renewal of a grant, which it now leaves alone (`TestDryRunLeavesTheRenewalOfAGrantToTheNextRequest`).
A tester then showed that a refused request behind a pending one kept its memory, so that other writes got 429. It now keeps only the numbers of the containers with an earlier request, and a duplicate does not wait for that one
(`TestRefusedRequestsBehindAPendingOneTakeNoRoomFromOthers`, `TestRefusedTurnKeepsOnlyTheOrderOfAContainerWithAnEarlierTurn`, `TestConcurrentDuplicatesOfARequestOverALimitAreAllRefused`).

**Still open** if only a change of the state puts the batch over a limit, such as a pending handoff whose proof its movements will need, or if the check lacks a certificate, takes over 3 s, or has keys that the leader lacks. Counting the largest possible proof for each dated movement would
leave a few in each batch, and the Python SDK has one batch in flight.

**Tests.** `TestRequestOverALimitIsRefusedBeforeItIsPending`, `TestFirstSharedBatchIsWithinTheLimitOfAParticipant`; open: `TestRequestThatOnlyAPendingOnePutsOverALimitIsRefusedBeforeItIsPending`.
