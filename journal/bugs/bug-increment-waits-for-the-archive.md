# Increments stopped the nodes that had archived their values

**Found by** an independent model that checked [the first fix](bug-archive-outage-increment-stops-all-nodes.md).

**How it showed.** One node of three had a larger `local_size`. During an archive outage it accepted 624 increments of 16 kB records. A node that had
those values only in the archive then served nothing until the test gave up after a minute.

**Cause.** Beyond 8 MiB of bases, the receiving node requires the values on its own disk, but cannot know what the others have. Apply also reads an entry
for the log of an earlier release, for a payload without room for its base, and for a put that overtakes the request. It repeated that read until the archive returned.

**Fix.** Such a failed read starts the repair of its segment, which copies it from another node. No node deletes a segment while it cannot read the
archive, so the receiving node still has it. No outcome or format changes.

**Cost.** The node serves nothing during the copy, and first [waits 3 s](bug-hung-archive-delays-each-segment.md) if the archive hangs. It reports the segment as damaged meanwhile, and keeps it
beyond `local_size` until it seals the next one.

**If no running node has the segment.** A returning node waited for the archive, although the others had applied the increment. Apply cannot be abandoned
within an entry, so after 3 s a node that lags starts again within its process, and copies a ledger before it applies anything. If that copy fails, it applies
the log as before, and waits twice as long. If no running node has the value or its result, nothing can replace the wait.

**A missing object discards no ledger.** `ErrNotArchived` counts as damage, which is what starts its repair. A review suspected that it could therefore discard
every ledger. Apply never returns that error, as the case `missing objects` shows, which passed before this fix too.

**Tests.** `TestIncrementsObtainArchivedValuesFromAnotherNode` and `TestReturningNodeServesIfOnlyTheUnavailableArchiveHasAnIncrementedValue`.
