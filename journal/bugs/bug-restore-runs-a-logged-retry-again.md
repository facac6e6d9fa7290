# A restore ran a logged retry again if its id was lost

**Found by** the model that made the restore apply the log. An independent model that tested restores then showed the consequences:
later versions shifted, so acknowledged conditional puts became rejections, and a later handoff was sent a second time.

**Cause.** Retries are in the log, and only the stored id keeps them from running. The restore compared its results with the segments
of the discarded ledger, but the last writes are in no segment.

**Fix.** If the rebuild has lost ids, the restore first lists the logged requests that may be retries. A request is none if its id is
known, if it is a UUIDv7 dated after every stored id, or if the chains lack one of its transactions. Custody operations are compared
by kind and container, and increments without their base values, because a node prepares each attempt anew. The replay stops with a warning before the first
remaining request, unless the segments cover its results.

We rejected skipping that request, since a new one with equal contents would shift the later versions too. We also rejected stopping at every
undated id, which would lose the last minute of all clients that use such ids.

**Cost.** The chains are read once more. A new request with an undated id and repeated contents ends the replay too.

The same tester found that the replay ignored the log's end marker, and so gave no warning if the newest file was lost. It now does, and also warns
if it finds no log, as for a ledger directory that was renamed.

**Tests.** `TestRestoreStopsBeforeARetryThatNoSegmentShows`, `TestReplayReportsALogThatIsBehindItsEndMarker`.
