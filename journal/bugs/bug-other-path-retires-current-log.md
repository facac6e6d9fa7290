# A run under another path made nodes retire current logs

**Found by** an independent model that tested the core.

**Symptom and cause.** A company ran once through a symbolic link, and then under its first path again. Every node retired its log. Each spelling of the path has its own
sync counter. The run in between began a new history, so the first counter named a history that the log no longer had, as it does for an old disk.

**Fix.** The hard state lists the last 16 histories that the log continues, each with its final sync count. A counter that one of them has reached is
outdated, and the start counts as a reboot.

**Rejected.** Resolving symbolic links misses bind mounts and renamed directories. It would also stop detecting an old copy at which the same link is pointed.

**Test.** `companylog.TestLogThatRanUnderAnotherPathIsKeptAndItsOldCopyIsNot`.
