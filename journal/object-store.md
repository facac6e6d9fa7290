# Using an object store

## Problem

Four assumptions about S3 and minio-go 7.4.1 were wrong. Each was reproduced with a mock server.

| Fault | Cause |
|---|---|
| An intact object was reported as corrupt | Nodes upload one key with different ciphertexts, and the range reads of one download could come from two uploads. The verification of a segment hid that by repeating all damage four times; other reads had no retry. With stale cached edges, a repair read a whole segment as zeros. |
| `503 SlowDown` failed after 0.9 s | The library repeats every transient failure alike, and three attempts were chosen to find an outage quickly. |
| An empty `200` counted as a stored upload | The library checks only the status. |
| A 16 MiB object took ten round trips | One `HEAD`, and nine serial `GET`s. |

## Versions

`Store.GetVersion` returns a tag, and each read names it. A read of another version fails with `ErrObjectReplaced`, which is no damage.

| Option for the tag | Result |
|---|---|
| S3: `If-Match` alone | A cache may ignore it, so the response's ETag is compared too |
| S3: the response's ETag alone | A shorter replacement gives `416`, which reads as damage |
| Directory: a hash of the file's head | A lookup would read the file, and an unreadable one would look missing |
| Directory: inode, time and size of the open file | Chosen. The time alone has a resolution of several milliseconds |

A download and a verification start again after a replacement. A reader that holds offsets into the plaintext cannot, because a repaired segment can have
another layout: it gets an outage error, and the chain opens the segment again, as it already did.

A segment's first upload sends `If-None-Match: *`, so only a repair replaces an object. SeaweedFS 4.18 honors both conditions. They are no lock: a directory checks
just before its rename, because many network file systems have no hard links, and a service that answers `501` gets the upload without the condition.
The backup's objects are always replaced. Their writers repair a corrupt part that way, and pruning relies on the new modification time.

## Evidence of an upload

| Option | Result |
|---|---|
| Require any ETag | A proxy's own page can have one |
| Require the MD5 as the ETag | Refuses buckets that encrypt with KMS |
| Compare the size by `HEAD` | The corrupt object that a repair replaces has the same size |
| Accept the MD5, and otherwise read the last 64 bytes back | Chosen. They hold the last chunk's tag, which differs between uploads, and their offset proves the length |

## Retries

One loop replaces the library's and ours. A failure gets three attempts, and throttling gets two minutes with delays from 0.1 to 5 s. Progress resets both, and a listing resumes behind its last key.

- Treating every `503` as throttling would turn an outage behind a load balancer into a hang of two minutes, so the error code decides. `HEAD` has no body, so a one-byte `GET` fetches the code.
- The library sleeps up to 200 ms even after its last attempt. A delay of our own for other failures would only have slowed the salvage of a withheld object, which fails once for each 64 KiB.
- Every error that says nothing about the object is repeated, `403` too. That covers the library's correction of a cached region, which needs a second attempt.

## Parallel reads

A large read is divided into parts of 2 MiB, eight at a time, which fill the caller's buffer. The counts are from a store with a fixed delay, in virtual time.

| Read | Round trips before | After | Memory |
|---|---|---|---|
| An object of 32 MiB, after its lookup | 17 | 2 | The object, as before |
| A segment of 32 MiB, after its edges | 16 | 4 | 16 MiB instead of 4 |
