# A new watch replayed stale pages

**Found by** an independent model that tested the connectors.

**Symptom.** After a prefix change or the installation of a key, a new watch differed from `ListEntries`.

**Cause.** A full page was served at any age, although owners and access are those of the present.

**Fix.** A watch takes only pages that were read after its start, under the present keys. A key with the configuration would have missed
later disclosures. Cost: a watch that replays history shares no page that was read before it began.

**Tests.** `TestListsFeedsAndWatchesAgreeOnRandomHistories`.
