# An annulment withdrew a true late movement of an earlier registration

**Found by** a model that read the Go and Python projections.

**Symptom.** An annulment frees a removed company's container, so its moves stay true. A former holder reports a late movement, and the
container's next registration is annulled. The late movement became `annulled`, although its custody stood.

**Cause.** Both projections assigned a movement to the registration under which it committed.

**Fix.** A late movement belongs to the registration of the transfer that ended its custody. That has no cost.

**Tests.** `TestAnnulmentKeepsALateMovementOfAnEarlierRegistration`, `test_annulment_keeps_a_late_movement_of_an_earlier_registration`.
