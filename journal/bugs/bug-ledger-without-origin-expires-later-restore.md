# A company founded under 0.3.0 deleted the backups of a later restore

**Found by** an independent model that tested the fixes of backups.

**Symptom.** The old site came back, and deleted the only timeline of a `restore --without-backup` with a higher generation.

**Cause.** `canSupersede` let a ledger without a recorded origin supersede any other.

**Fix.** Its generation must not be lower than the other's.

**Test.** `continuous.TestLedgerWithoutAnOriginSupersedesNoHigherGeneration`.
