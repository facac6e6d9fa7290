# A lost private block broke the rebuild from the request journal

**Found by** an independent model that tested [the journal](../request-journal.md).

| Symptom, after the loss of a table of ids and of one private block | Cause | Fix |
|---|---|---|
| An intact journal entry after that block was ignored, and a shared request ran again after the restore. | The scan doubled its skip after each failed read, and so passed readable entries. | It skips exactly the block, or its segment if that cannot be opened. |
| If the block held a journal entry, the restore failed. | The check for missing ids now reached the block, and returned its read error. | Damage there counts as lost ids. |
| Without a journal, a shared request ran again if it had committed after a skip to a snapshot. | The scan of the request lists took the gap for an unreadable segment, and left out the stored one after it. | It goes on at the end of the gap. |
| So did one in a shared segment that the archive had lost. | That scan left out what it could not read. | It fetches those entries from other companies, or warns. |

**Tests.** `TestSharedEntriesOfALostSegmentAreFetched`, `TestUnreadableRangeOfAGapEndsWithTheGap`, `TestEveryReadableEntryIsVisitedAroundDamage`, `TestNodeThatHasLostIDsAndTheirJournalEntryWaitsForARestore`.
