# A rolled-back participant ran a retried request twice

**Found by** an independent model that tested the ordering between companies. Release 0.4.0 has it too.

**Symptom.** A participant's only node was reverted to a snapshot while its batch waited at the relays. After a new request and the retry, the lost batch and the later one with the retry both committed.

**Cause.** The [check after a restart](bug-rolled-back-companies-fork.md) looks for unordered batches in the voters' pools, which hold none of a participant. It passed, and the participant signed again.

**Fix.** During that check, a query precedes each of the participant's heartbeats. The relay's node asks its leader, and answers the heartbeat together with the number, digest and signature of the last batch that the leader has taken from that participant.
One valid signature of a batch that the log lacks stops the node, and a liar cannot forge one. A relay of 0.4.0 ignores the query, so nothing waits for it.

An independent model that tested this fix reverted the participant to before a key rotation. It discarded the answers, which its old key did not verify. It now examines them again after each change of its row.
If the new key was missing too, the check passed without an examination. It now waits for that key (`agent.TestParticipantPassesNoRollbackCheckWithoutItsKey`).

**Rejected.** One batch in flight after a restart needs no protocol. But the retry can commit in that batch, and a lost later one then follows it.

**Cost.** Two kinds of message, a stream between a voter's nodes, and a hash of each attachment. A restarted participant's first heartbeat takes up to 100 ms and a handshake longer.

A model that read the code found two more gaps. A relay kept the highest number, so a batch with a retired key hid those of the restored company; it now replaces one that the present key
does not verify (`agent.TestBatchWithARetiredKeyHidesNoHeldBatchOfARestoredParticipant`). A leader that crashed after the handshake looked like one of 0.4.0, and so answered "nothing held".
The node now takes the release from the leader's announced versions (`node.TestOnlyALeaderOfAnEarlierReleaseAnswersAHeldBatchQueryWithoutData`).

**Limit.** As for a voter, the check misses a batch that only an unreachable or dishonest company holds, or here a relay of 0.4.0, or one that has restarted since it applied that batch in a slot
which is still uncertified. Rule version 5 [makes that harmless](bug-lost-batch-follows-a-new-one.md).

**Test.** `e2e.TestRolledBackParticipantSignsNothingWhileARelayHoldsALostBatch` and `agent.TestHeldBatchIsExaminedAgainOnceTheParticipantKnowsItsKey`.
