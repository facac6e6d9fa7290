# A custom call before an outage stalled holder conditions

**Found by** an independent model that tested the core.

**Symptom.** More than f companies failed after a slot with a custom call was decided, but before its certificate. Every
private write with a holder condition then stayed pending until they returned.

**Cause.** Such a write followed the marker of the last executed slot, and that marker waits for the certificate.

**Fix.** The lane lists the hashes of the keys that each unmarked slot wrote. A write now precedes the waiting markers,
unless their slots wrote a row that it reads. Its rows are the same at both positions, so it misses no acknowledged handoff.

A condition on a container that those very slots changed first waits, since another company may have acknowledged that change.
The newer holder needs a marker, whose root may be false and is permanent. So once the marker has waited for 2 s, the write runs before
those slots, on the rows that an undo log of each slot has kept. It holds at its position, and no node of the company has shown the newer
holder. A company that the block has not reached gives the same answer.

**Cost.** Under rule version 1 or with custom code, a node copies each shared row that it replaces, and keeps the copy until the marker. The
first such write of an outage takes about 4 s, because its node must send it again. A write still waits if it reads a row that those
slots replaced without having it in memory, which is never a container's, or if the node flushed them before a restart.

**Tests.** `replica.TestHolderConditionDoesNotWaitForTheCertificateOfUnrelatedWrites` and
`replica.TestHolderConditionOnAnUncertifiedChangeCommitsDuringAnOutage`.
