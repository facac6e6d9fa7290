# Parity did not restore 16 KiB at an unaligned offset

**Found by.** An independent model that tested the storage.

**Symptom.** A company of one node lost 16 KiB of a state file from the middle of a page on, and never served again.

**Cause.** Such a range touches five pages, and its first and last share a parity page. The repair restored only whole pages.

**Fix.** The two pages are damaged at different offsets, so the parity holds both errors side by side. The repair tries each split
point against the checksum of the page. This also works for the files of earlier releases.

**Test.** `TestConsecutiveDamageIsRepairedAtAnyOffset`, `TestFileOfAnEarlierReleaseIsRepaired`.
