# A corrupt segment that only the archive had was neither repaired nor reported

**Found by:** an independent model that tested backups.

**Symptom:** After `restore --accept-lost-segments`, the status was healthy while `backup verify --from-archive` failed on a shared segment that other companies had.

**Cause:** The leader's daily scrub read only the segments that it held itself.

**Fix:** It also reads those of each chain's newest 16 that only the archive has, since a restore reads them. The node lists a corrupt one among its repairs, and the
leader uploads it within 5 s of obtaining it.

**Cost:** A leader that holds fewer than 16 segments of a chain downloads the rest of those once a day.

**Test:** `TestCorruptSegmentThatOnlyTheArchiveHasIsReportedAndReplaced`.
