# correct-time approved a time that one member had set hours early

**Found by:** an independent model that reviewed the code.

**Symptom:** One member could propose a time 23 hours in the past, and the honest operators' `governance correct-time`
approved it. Moves are dated by that time for good.

**Cause:** The command joined any open correction of the last 24 hours.

**Fix:** It joins one of the last 10 minutes, or an older one that more than f companies have approved. Operators who
run it further apart approve the first proposal by its id.

**Test:** `TestOneMemberCannotHaveAnEarlyTimeApproved`.
