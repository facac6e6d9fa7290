# A correction with a wrong reference failed its whole request

**Found by** an independent model that tested the core.

**Symptom.** Under a hold, or before another operation on its container, a correction or a retraction that named an entry of another
container failed the request with `INTERNAL`.

**Cause.** The node's forecast took that entry for a failed read, where the contract rejects the operation.

**Fix.** The forecast predicts the rejection, so the operation is `not_correctable` and the others commit.

**Test.** `TestOperationsArePreparedForTheStateInWhichTheyRun`.
