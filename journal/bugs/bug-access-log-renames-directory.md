# A node renamed the directory that `access_log.file` named

Found by an independent model that tested the use of libraries.

**Cause.** The rotation library answers each failure to open its path by renaming that path.

**Fix.** The node opens the path first, and refuses anything but a regular file that it can write.

**Test.** `TestDirectoryIsRefusedAndKept`.
