# Sixteen slow lists made every new list expire

**Found by:** an independent model that tested the clients.

**Symptom:** A second page failed with `ABORTED` about a second after the first.

**Cause:** The node kept the views of only 16 periods of 10 s, whatever memory they held, and dropped the newest first.

**Fix:** A view is never dropped for memory in its first 2 minutes. Older ones are dropped only beyond both 16 periods and 1 GiB
of pinned rows. A node can thus hold the views of 13 more periods under load.

**Test:** `TestSlowListsEvictOnlyOldListsThatPinTooMuch`.
