# A node with an unreadable log file exited at each start

**Found by:** an independent model that tested the core.

**Symptom:** A file of the log that returned `EIO` kept its node down, even a free one, although the same file full of zeros was repaired.

**Cause:** The log passed read errors on. Reading unreadable sectors as zeros was built and undone, because it
[lost writes after a temporary error](bug-temporary-log-read-error-loses-writes.md).

**Fix:** The log skips such a file if its end marker proves that the other files hold the last acknowledged frame. The node then copies the
missing committed entries from the others. Nothing that it does meanwhile is harmful if the error ends:

- The file is neither recycled nor deleted, and its frames stay live until their entries are trimmed.
- A start that would retire the log exits instead.
- The repair reads the file again every 2 s, and opens the log anew once that works.
- The next frame starts a new file, which supersedes an unacknowledged frame of the same number in the skipped one.

**Cost:** An unreadable file keeps its 16 MiB, and each start logs an error. No format changes. The node
[still exits](../limits-without-a-fix.md) if the newest file or the end marker is unreadable.

**Tests:** `TestPermanentlyUnreadableSegmentIsRepaired` and its neighbours, `TestEntriesOfAnUnreadableFileAreCopiedFromAnotherNode`,
`TestCompanyResumesAfterATemporaryReadErrorOfEveryLog`, `TestLogWithAnUnreadableFileIsNotRetiredAtStart`.
