# A killed CA activation could not be repeated

**Found by:** an independent model that reviewed the code.

**Symptom:** The repetition of `rotate-ca activate` was refused, and `rotate-ca retire` then removed the CA of the
certificates that the nodes still had.

**Cause:** Both commands took the renamed key file for the end of the step, although the certificates are issued after
it.

**Fix:** Both check who issued the node certificates in the company's directory: `activate` reissues them, and `retire`
refuses. Renaming last was rejected, because it would not repair a directory that is in this state already.

**Test:** `TestInterruptedActivationBlocksRetirementAndCanBeRepeated`.
