# On links with a round trip of 1 s, a late company never became ready

**Found by:** an independent model that tested the fix in [the readiness of a restored company](bug-readiness-counts-restored-company.md).

**Symptom:** An approved change was never enacted, although all companies were up and shared writes committed.

**Cause:** That fix added a second stream to the probe of a ready company. The two ran in sequence, within one timeout of 5 s.

**Fix:** They run concurrently, so the probe takes as long as before that fix.

**Test:** `TestObjectionsTakeTheTimeOfOneStream`.
