# One container's retractions stalled every sink

**Found by** an independent model that tested the connectors.

**Symptom.** 3,000 retractions in a custody of 50,000 movements cost each reader of the view events 0.1 s each.

**Cause.** Each correction, retraction and disclosure read the history back to its subject, and then the whole custody for the summary.

**Fix.** A long history gets an outline: 40 bytes of public fields for each entry, in a cache of about 25 MiB. A query selects the deciding
entries from it, and the usual projection interprets those. The hold arrived after 13 s instead of over 90 s, on a busy machine. A DCSA page
no longer ends after each entry of a long history. Showing the present summary instead would be cheaper, but would make a change depend on
when it is read. Open: [many corrections of a holder change](bug-corrections-of-one-event-slow-feeds.md), more long custodies than the cache holds, and a custody across a time correction still
cost a read of each entry, and each amendment scans the outline. A bound needs an allowance for the holder, and so a new rule version.

**Tests.** `TestLongCustodyTakesFewerPagesThanItHasRetractions`, `TestFeedReadsFewEntriesForEachAmendmentOfALongCustody`,
`TestOutlinedReadsAgreeWithTheWholeHistory`.
