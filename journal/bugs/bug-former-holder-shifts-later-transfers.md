# A former holder shifted later transfers alone

**Found by** an independent model that tested the freight functions.

**Symptom.** A company that had registered a container without a time corrected its first movement to day 9. Transfers of days 2
and 5 then counted from day 9.

**Cause.** The first movement dates an undated custody, and that date raised all later ones.

**Fix.** Such a date now yields to every dated transfer, and a corrected one also to the dates that other companies' movements
give.

**Tests.** `TestFormerHolderShiftsNoTransferOfOthersByCorrectingItsMovement`.
