# The Go SDK denied a linked write that committed

**Found by:** an independent model that tested the fixes of the clients.

**Symptom:** In a rolling upgrade, an upgraded node admitted a handoff with a conditional put and died. The SDK returned an
earlier node's refusal, which means that nothing was written.

**Cause:** The SDK took `invalid_transactions` as proof that every node refuses a request. For a linked write's condition, that
depends on the node's version.

**Fix:** For a request with linked writes, a refusal says nothing about an unanswered attempt, so the error is `ErrPending`.
Refusing the condition until all nodes are upgraded was rejected, because both builds have the same protocol version.

**Test:** `TestRefusalByAnEarlierVersionLeavesAnUnansweredLinkedWritePending`.
