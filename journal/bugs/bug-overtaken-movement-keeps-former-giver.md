# An overtaken movement committed for the former giver

**Found by** an independent model that tested custody.

**Symptom.** The receiver of an open offer accepted it and handed the container back, ahead of the holder's movement.

**Cause.** The contract has no condition on the giver.

**Fix.** While an offer is open, the movement gets the container's version, and is `version_mismatch` if overtaken. It first waits for
the node's earlier operations on that container, which would otherwise fail it.

**Cost and remainder.** During an offer, concurrent movements through two nodes can reject each other. With a version on every movement
they always could, so the race remains under `receiver_reports` and an open reversal. It needs a new rule version.

**Tests.** `TestMovementStaysOutOfACustodyWithAnotherGiver`, `TestOnlyTheModelledReadersDecryptAnyRawEntry`.
