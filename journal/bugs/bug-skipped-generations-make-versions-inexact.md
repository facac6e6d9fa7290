# Skipped generations made record versions inexact in JSON

**Found by:** an independent model that tested the operator's tools.

**Symptom:** After a restore as generation 100, a REST client that parses numbers as doubles had correct conditional puts rejected,
and stale ones replaced acknowledged writes.

**Cause:** Each generation adds 10^14 to the versions, which exceed 2^53 during generation 91. A restore could skip 1,000 generations.

**Fix:** `backup restore` refuses a generation above 90, unless it is at most 2 above the highest known one, so that a company can
always be restored. Sending large versions as strings was rejected, because it breaks the clients that read them as 64-bit integers.
A company that is above 90 already keeps its large versions, since they may never fall. Release 0.2.0 recorded no generation, so after
its restore as generation 100 an older backup could be restored only as 90 or less. The error now names the file in which the operator records it.

**Test:** `TestRestoreRefusesAUsedGeneration`.
