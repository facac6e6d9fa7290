# A transfer's correction shifted an undated neighbour

**Found by** an independent model that followed up the leads of the custody test.

**Symptom.** A confirmed later time moved the next, undated transfer past its holder's movement. An earlier time did the same to the
previous one.

**Cause.** Only neighbours with an event time of their own limited a corrected time.

**Fix.** [Movements limit it too](bug-registration-correction-shifts-later-transfers.md).

**Tests.** `TestCorrectedTimeShiftsNoTransferThatAMovementDates`.
