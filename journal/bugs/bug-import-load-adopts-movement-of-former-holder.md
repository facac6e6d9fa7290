# A load adopted the former holder's movement

Found by an independent model that tested the importer. A carrier imported its copy of a load before it accepted the discharge. The terminal's load was then `SKIPPED`, and the terminal stayed the holder.

**Cause.** Any other company's departure with the same type and time counted as the original report.

**Fix.** A movement of the row's operator, or from before the company's custody at that time, is no original. The carrier's copy also waits for the answer to the discharge.

**Tests.** `TestLoadsLeaveTheRightHolderOrAHold`.
