# A node with an unreadable log file exited at each start

**Found by:** an independent model that tested the core.

**Symptom:** A file of the log that returned `EIO` kept its node down, although the same file full of zeros was repaired.

**Cause:** The log passed read errors on, and did not count them as damage.

**Fix:** From the start of a node on, unreadable sectors read as zeros, so their entries are copied from other nodes. Zeros at the end would
pass as a torn write, and the file would be deleted although the error may pass. The end marker must therefore confirm the end. If it does not,
the log is retired whole. If no marker is readable either, the node exits as before, since its whole disk may be away.

**Test:** `TestUnreadableSegmentIsDamageAndIsNotDeleted`.
