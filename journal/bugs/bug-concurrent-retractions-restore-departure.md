# Concurrent retractions restore a departure under a hold

**Found by** an independent model that tested the custody fixes.

**Symptom.** A holder retracted two arrivals through two nodes at once. Both committed, and a gate-out became the current
move.

**Cause.** Under rule version 2 only the sender's node checks this, and each node saw the other arrival standing.

**Fix.** Only rule version 3 rejects it. Under version 2 a retraction takes no condition and leaves the
container's version unchanged, so a node cannot tie it to the state that it checked.

**Tests.** A case of `TestFixesOfRuleVersion3`, which `TestRuleVersion2LacksTheFixesOfVersion3` expects to fail.
