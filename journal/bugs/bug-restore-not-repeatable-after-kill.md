# A killed restore could be neither repeated nor completed

**Found by:** an independent model that reviewed the code.

**Symptom:** The repetition failed with "must not exist", and in an emptied directory with "has used generation 2".

**Cause:** The ledger, the generation records and the log are separate steps, and nothing told an unfinished restore
from a node that had run.

**Fix:** A marker file exists during those steps. No node starts beside it, so a repetition deletes the partial result
and may use the same generation.

**Test:** `TestInterruptedRestoreCanBeRepeatedButNotStarted`.
