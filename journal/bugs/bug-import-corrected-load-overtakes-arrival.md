# A load that was corrected to before the next gate-in left the wrong holder

**Found by** an independent model that tested the importer with random histories.

**Symptom.** A terminal's load was first dated too late, so its next gate-in was recorded as a movement before that load. After the correction of the load's time every row was
`SKIPPED`, and the carrier held a container that was in the yard.

**Cause.** Only a new handoff was compared with the company's later movements, and not a corrected one.

**Fix.** A corrected load that is still the container's latest move is held as `transfer_order` while an arrival of the company is dated after it. The reason says to retract that arrival and
send it again, which makes it a `receive`.

**Test.** `TestLoadThatIsCorrectedToBeforeAnArrivalIsHeld`.
