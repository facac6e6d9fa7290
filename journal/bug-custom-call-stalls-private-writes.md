# A custom call before an outage stalled holder conditions

**Found by** an independent model that tested the core.

**Symptom.** More than f companies failed after a slot with a custom call was decided, but before its certificate. Every
private write with a holder condition then stayed pending until they returned.

**Cause.** Such a write followed the marker of the last executed slot, and that marker waits for the certificate.

**Fix.** The lane lists the hashes of the keys that each unmarked slot wrote. A write now precedes the waiting markers,
unless their slots wrote a row that it reads. Its rows are the same at both positions, so it misses no acknowledged handoff.

**Limit.** A condition on a container that those very slots changed still waits. Another company may have acknowledged that
change, so the older holder would be a wrong answer. The newer one needs a marker, whose root may be false and is permanent.
A linearizable read of the shared chain fails for the same reason.

**Test.** `replica.TestHolderConditionDoesNotWaitForTheCertificateOfUnrelatedWrites`. The limit is
`replica.TestHolderConditionOnAnUncertifiedChangeCommitsDuringAnOutage`, which is expected to fail.
