# A withdrawn time still rejected true moves

**Found by** an independent model that tested the freight functions.

**Symptom.** True movements were rejected as `stale_event` because of a time that had been retracted or corrected. The corrected
time of a separate offer had the same effect.

**Cause.** The row keeps two times, and cannot tell from which entry they came.

**Fix.** Under rule version 3, a retraction or a new time drops the times that may derive from it, and the sender's node takes the
bound from the history. A node can only raise the bound, so version 2 keeps the bug.

**Tests.** `TestOperationsArePreparedForTheStateInWhichTheyRun`, `TestFixesOfRuleVersion3`;
`TestRuleVersion2LacksTheFixesOfVersion3` is expected to fail under version 2.
