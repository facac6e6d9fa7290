# A carrier's copy of a changed load recorded a second load

Found by an independent model that tested the importer. While the terminal's proposal was open, the carrier's import of the same change recorded a `LOAD` movement.

**Cause.** Any difference between the holder's row and another company's entry counted as the holder's own findings.

**Fix.** A row waits for another company's open proposal with its values. A load has no findings of the receiver, so a remaining difference is a proposal.

**Cost.** A carrier's load report that differs from the terminal's entry now needs the terminal's confirmation.

**Tests.** `TestLoadsLeaveTheRightHolderOrAHold`.
