# A catch-up omitted a segment that its source and the archive lacked

**Found by** an independent model that tested the [fixes for a lost block](bug-lost-block-stops-archive-index-and-restore.md).

**Symptom.** A damaged segment was not archived, and one node lost its file. Two others got empty disks and copied that node. Then no block of it was left.

**Cause.** Of the segments before the source's first file, the copy looked up only the last.

**Fix.** It lists them, and takes each missing one from any node. If none has it, the copy goes on, as before.

**Cost.** A catch-up lists the archive's segments, which takes one request for 1,000 of them. In an outage it still skips them.

**Test.** `catchup.TestCopyTakesASegmentThatItsSourceAndTheArchiveLackFromAnotherNode`.
