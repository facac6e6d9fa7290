# Archive and backup

## Archive

**When to upload.** Uploading each segment when it is sealed would double as a backup, but then "in the archive" no longer
tells a new node what to leave there. A segment is uploaded only when a node needs the room. Segments go in order, so one
request for the last of them shows that the archive has all earlier ones, and neither the archiver nor a catching-up node
keeps a watermark that could be wrong.

**Keys.** A key holds the segment's root instead of the generation. A restored company fills the same segment numbers again,
and a root separates those without any state. Five nodes can share one object, because each verifies the entries and not
the bytes. Two may still upload at once, so a reader whose cached index no longer fits the object reopens it once.

**Encryption.** A read of one entry must not download a whole segment. Chunked AES-GCM is short to write but easy to get
wrong at the last chunk, and `filippo.io/age` already decrypts by range. It asks for one 64 KiB chunk at a time, which
would be one S3 request each, so a window in front of it fetches a read's chunks together.

**An outage is not damage.** A cut connection surfaces as `io.ErrUnexpectedEOF` and an unmounted directory as
`os.ErrNotExist`, which are also what a truncated or a missing segment looks like. Both stores hide those causes, or an
outage would start repairs and new uploads.

## Backup and restore

A backup is a catch-up into another directory, so it is verified, incremental and paced with no code of its own.

The first plan for a restore was to unpack the backup on every node and bootstrap a new log. It has two faults, both found
on paper:

- The new log would start at index 1. A node wiped later would find the whole log available, replay it onto the genesis
  entry instead of the backup, and diverge silently.
- Two nodes given different backups would hold different states at the same log index.

So the new log starts behind a trim point, which makes any empty node copy the state, and only one node may read the
backup. The trim point's index and term grow with the generation, so a survivor of the old one cannot win an election.

The operator states the generation. Taking the backup's plus one would reuse positions when an old backup is restored twice.

Asking the operator to delete the old signing key would leave P8 to a note in the manual. The retired keys are rows of the
restored state instead, and reach every node with it. One gap remains: a key that was approved after the backup, and is on
another node but not on the first, is not retired.

A leaf's salt first depended on its index alone, so a lost entry and its successor shared a salt. Shared segments were first
stored unauthenticated. The [safety review](safety-review.md#findings-that-were-first-left-open) has both fixes.
