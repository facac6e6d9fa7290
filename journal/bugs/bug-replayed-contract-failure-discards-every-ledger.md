# A faulty shared contract stopped its company during a replay

**Found by** an independent model that tested the core.

**Symptom.** Killed nodes started with a build that called `FailOnCorruptState` in a slot that the earlier build had executed. Each discarded its ledger, and private writes stopped.

**Cause.** A node took the log's marker of that slot as proof that another node had executed it, and so its own storage for damaged.

**Fix.** It also asks its peers for their executed slot, through the new mesh service `executed-slot`.

**Cost.** A node of 0.4.0 does not respond. Among only such peers, a node with a really corrupt row keeps its shared lane paused until one is upgraded or its disk is replaced.

**Test.** `TestSharedContractThatMisreadsItsRowInAReplayPausesOnlyTheSharedLane`.
