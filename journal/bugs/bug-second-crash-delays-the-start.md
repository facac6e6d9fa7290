# A start after a second crash took minutes

**Found by** an independent model that tested the core. After two kills with no flush between them, a node with 60 MB of unflushed
values needed 92 s to start. No release has the bug: it came with [`truncated-blocks`](bug-lost-blocks-stop-repairs-and-backups.md).

**Cause.** The scan moved byte by byte through the intact blocks that it had already saved, and computed a checksum of up to 66 MiB
at about one offset in 1,000.

**Fix.** The scan skips an intact block as a whole, and checks a header's limits before its checksum. A damaged block can still contain
many valid headers, so at a start the scan of a file ends after failed checksums over four times the largest block size.

**Cost.** Unflushed blocks after that limit are not saved. Repairs have no such limit. A frame inside a value of a damaged block can
still be saved, but the only reader of the file, `segmentBuilder`, verifies its result against the chain's root.

**Tests.** `TestTruncationScanSkipsEarlierBlocksWhole`, `TestTruncationScanChecksumsADamagedRandomBlockOnce`,
`TestTruncationScanLimitsTheChecksumsOfATornBlock`.
