# A second gate-out overwrote the first

**Found by** an independent model that tested the import.

**How it showed.** A gate-out was changed to 13:00 and back. The true gate-out of 13:00 was `superseded`, or corrected the first.

**Cause.** A record matched a row if any of its reports had ever had the time.

**Fix.** A later original at such a time is a new move if it has another document number, or another kind of move lies between the two.

**Test.** `TestOriginalsAfterAmendments` and the generated histories of `TestAmendedMovesSurviveLaterFiles`.
