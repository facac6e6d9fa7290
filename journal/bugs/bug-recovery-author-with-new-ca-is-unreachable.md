# Nobody followed a recovery whose author had a new CA

**Found by:** an independent model that tested the operator's tools.

**Symptom:** `recovery apply` reported success, but the other companies stayed in the old epoch, and shared writes did not resume.

**Cause:** Only the author held the new configuration, and the old one refused the author's certificates.

**Fix:** A leader that accepts a plan adds its CAs and addresses to those of the epoch. They decide only who is asked, and each company's recovery key has signed
them. They are kept in memory, which needs no new format, so a company whose leader changes before step 4 repeats step 3.

**Test:** `TestRecoveringVotersFollowARecoveryThatReplacesEveryAuthority`.
