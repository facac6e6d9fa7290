# An aborted receive, accept or decline was readable by the holder

**Found by** an independent model that tested the custody fixes.

**Symptom.** An operation without `company` was `atomic_aborted`, and the container's holder decrypted its details.

**Cause.** The node writes the other party into `Operation.Company` as a condition, and that field was always a reader. The correction
of a transfer in the same request leaked in the same way.

**Fix.** An operation that will be rejected has the company that its client has named as a reader, and not that field.

**Tests.** `TestRejectedOperationReachesOnlyTheCompaniesThatItNames`, `TestOnlyTheModelledReadersDecryptAnyRawEntry`.
