# A damaged state file was reported as a diverged ledger

**Found by.** An independent model that tested the storage.

**Symptom.** A node repaired itself, but kept its old ledger as `diverged-1`, and asked the operator to inspect it.

**Cause.** A failed read looks like an absent row until the end of the log entry. Meanwhile the false outcomes reached the segment
file.

**Fix.** A lane appends nothing once the state or the executor has failed. The shared lane also stops before it captures such a
state for a claim.

**Test.** `TestFailedReadOfTheStateAppendsNoFalseEntry`.
