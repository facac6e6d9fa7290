# A damaged last frame of the log passed as a torn write

**Found by:** an independent review of the documented limits.

**Symptom:** A node lost power, and a bit of its last acknowledged frame flipped. With one other old disk, it helped to elect a leader that
lacked that write. A company of one node lost the write silently.

**Cause:** After a reboot, nothing on the disk said whether the last frame had ever been complete.

**Fix:** After each frame, and before any reply, a node syncs the frame's number to the file `end-marker`. A log that is behind its marker is
retired, as one behind its sync counter is. That also reveals a truncated or missing last segment. A torn frame has no marker, so a loaded
company still restarts by itself. Logs without the file open as before, and earlier programs ignore it.

**Rejected:** A marker that is synced after the reply leaves every frame of a loaded node unmarked at a power loss. Counting those logs as old
stops the company, and trusting them is the bug. Judging by the remains of the frame misses a zeroed sector. A second copy of each frame
doubles the bytes, and needs concurrent writes to save any time.

**Cost:** Each commit waits for two syncs in a row on a majority, and the second writes 4 KiB. A company of one or three nodes that reboots
with such damage now waits for `nerova node vouch`, as it does with any other lost log.

**Tests:** `TestDamagedLastFrameAndAnOldDiskCannotElect`, `TestSoleVoterWithADamagedLastFrameWaitsForAnOperator`,
`TestCompanyRestartsAfterAPowerLossWithOneDamagedLastFrame`, `TestPowerLossNeverLeavesTheEndMarkerAhead`.
