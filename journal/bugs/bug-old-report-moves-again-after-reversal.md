# An old report moved a container again after a reversal

**Found by** an independent model that tested the freight functions.

**Symptom.** After a reversal and an undated return, the first handoff's report committed a second time.

**Cause.** The reversal leaves the wrong previous holder and too early a time in the row, so the return was not recognised.

**Fix.** Where the row's bound may be too early, the sender's node takes it from the history and attaches it, which the contract
of version 2 already enforces. A transfer whose event is over 3 s old now reads its row on the node, and sometimes a few entries.

**Tests.** `TestOperationsArePreparedForTheStateInWhichTheyRun`.
