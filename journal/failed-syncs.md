# Failed syncs

## Problem

When a sync fails, Linux reports the error once, marks the unwritten pages clean and can keep them cached. A restarted
process reads them as if they were stored, and its own sync succeeds without writing them. The write-ahead log did
exactly that with its last frame, so a node could acknowledge an entry that its disk lacked. Pebble's `MemFS` hid the
fault, because each of its syncs stores the whole file. `durabletest.FS` models the dirty pages, and the tests fail each
sync of a workload in turn, restart, and then cut the power.

## Options for the log

| Option | Result |
|---|---|
| Evict the cache before reading | `POSIX_FADV_DONTNEED` is only a hint, and a direct read can still come from the device's cache after a failed flush. |
| Erase the frame after the failure | The disk is failing, and the process can be killed first. |
| Drop each frame after the end marker | A missing or torn marker proves nothing, so that would drop acknowledged frames. |
| Write the last frame again at every start | It exposes an acknowledged frame to a torn write for no gain. |
| **Write it again if the end marker precedes it** | Chosen. The marker is written only after a successful sync, so even a cached one is proof. |

The marker is written again too. Otherwise the node would acknowledge a frame whose later loss looks like a torn write.

## The other files

| File | Finding |
|---|---|
| Tables, the container table, manifests, repaired segments, `durable.WriteFile` | Safe: a file gets its name only after a successful sync, and a retry writes a new one. |
| Segments and catalogs after a restart | Safe: `Open` returns to the last mark, and the replay writes the later pages again. |
| A segment that a ledger copy links | Lost. It could be sealed after the last flush, and a second sync "proved" it. A segment that no manifest covers is now written again in place. A copy would need up to the ledger's size in free space if the manifests are lost. |
| The catalog during a repair | Lost. The repair's sync consumed the error of the records that the next flush relied on. Its failure now stops the chain. |
| The manifest's directory | Lost. After a failed directory sync, a restart read the new manifest, and the log could be trimmed behind it. `Open` now always syncs that directory. |
| An object in an archive directory | Lost. After a failed directory sync, the retry found the object and deleted the local segment. The directories are now synced before that deletion. |

The first test of the archive passed without the fix, because the cache of segment edges held the whole small segment.

A directory sync is simply repeated. That assumes a journalling file system, which stops after a failed journal write
instead of forgetting the change. No test ran on a real failing device.

## Direct I/O before Linux 6.1

Those kernels report no alignment, and the log fell back to buffered I/O. Their logical blocks never exceed a page, so
with 4 KiB pages the log now requests `O_DIRECT`, which a file system without it refuses. Only that decision is tested;
no older kernel was available.
