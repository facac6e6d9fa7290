# The Go SDK stays on a node that cannot read the archive (open)

**Found by** an independent model that tested the last fixes.

**Symptom.** One node loses its archive while its client sends a steady load of increments. The client does not move to a
healthy node, so increments of archived records fail after `RequestTimeout`. The SDK of 0.2.0 moves.

**Cause.** After an archive refusal, `leaveRefusingNodeLocked` accepts another node only at an instant when no divisible
batch is in flight. Under load there is nearly always one.

**What a fix needs.** The client must bound that wait, or hold new batches back until those in flight are answered. Moving at
once would leave them unanswered, and they could then no longer be divided. With the second approach, the test's node must
also answer a batch that has no successor.

**Test.** `client.TestArchiveRefusalMovesTheClientUnderSteadyIncrements`, which is expected to fail.
