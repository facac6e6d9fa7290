# A node with an unreadable log file exits at each start

**Found by:** an independent model that tested the core.

**Symptom:** A file of the log that returns `EIO` keeps its node down, although the same file full of zeros is repaired.

**Cause:** The log passes read errors on, and does not count them as damage.

**Still open.** Reading unreadable sectors as zeros was built and undone, because it
[lost writes after a temporary error](bug-temporary-log-read-error-loses-writes.md).

**Test:** `TestPermanentlyUnreadableSegmentIsRepaired` is expected to fail.
