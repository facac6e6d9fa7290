# The SDK adopted a profile with a missing CA file

**Found by:** an independent model that tested the clients.

**Symptom:** It closed its working connection, and logged nothing.

**Cause:** A reload did not read the files that the profile names.

**Fix:** It loads them as `New` does, and keeps the previous profile after an error.

**Test:** `TestProfileWithAnUnusableFileIsNotAdopted`.
