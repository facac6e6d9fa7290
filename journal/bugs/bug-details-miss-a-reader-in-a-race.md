# Details missed a reader in a race

**Found by** reading the code after an independent model had tested the custody fixes.

**Symptom.** The holder could not read a hold or a remark that a concurrent registration had made valid. The owner of a prefix that
was reserved under 2 s earlier could not read a lagging node's handoff.

**Cause.** The node chose the readers from its view, and these operations had no condition with which to state that view.

**Fix.** Under rule version 3, the payload says that the node expects a rejection, or that it knew of no third party that owns the prefix.
The contract rejects the operation as `readers_changed` if it would commit against that. The first bit replaces the conditions that the
node had to invent. The second adds two constant bytes to a handoff with details, and rejects one that is pending while its prefix is
reserved for a third company. Delaying each change of prefixes was rejected, because it would again rest on clocks.

**Tests.** `TestFixesOfRuleVersion3`, `TestOperationsArePreparedForTheStateInWhichTheyRun`.
