# The upgrade sent corrections that no file asked for

Found by an independent model that tested the importer's fixes. An unrelated import corrected a gate-in whose revisions mix local times and offsets, or a load with a handoff row and a waiting message.

**Cause.** The present release orders and joins those facts differently, and every import planned each move that differed from its applied values.

**Fix.** An entry records that a request has had it since the upgrade. Without one, a finished move is planned only for a decision or a changed source, and the amendment of a newly joined load is held as `differs`.

**Cost.** The optional field `restated` in each entry of the index. If a 0.4.0 node drops it, the row counts as one of that release.

**Tests.** `TestLaterFilesContinueTheFactsOfRelease040`.
