# bench could not read back a run after an offline recovery

**Found by:** an independent check on separate machines.

**Symptom:** The read-back asked for `shared:N`, which a node refuses for an entry after a recovery.

**Cause:** The generator kept only indexes, and assumed the first generation of the shared chain.

**Fix:** It records where each generation starts, from the positions in the results.

**Test:** `TestSevenOfNineCompaniesRecover`.
