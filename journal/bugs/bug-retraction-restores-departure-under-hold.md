# An edit restored a departure under a hold

**Found by** an independent model that tested the freight functions.

**Symptom.** Under a hold, the holder retracted or re-dated its gate-in, and its earlier gate-out became the current move.

**Cause.** The row remembered only departures with an outside party, and a proof shows a movement as it was sent, not as it was
corrected.

**Fix.** Rule version 3 remembers every departure, and marks corrected movements. Under version 2 the sender's node withholds the
proof, so the edit is rejected, but as `not_correctable`. We found no operation that version 2 rejects as `on_hold` and that is
harmless if the hold is released meanwhile.

**Tests.** `TestOperationsArePreparedForTheStateInWhichTheyRun`, `TestFixesOfRuleVersion3`;
`TestRuleVersion2LacksTheFixesOfVersion3` is expected to fail under version 2.
