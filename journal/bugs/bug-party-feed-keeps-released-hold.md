# A copy under `party` kept a released hold

**Found by** an independent model that tested the connectors.

**Symptom.** With `--party`, the view events upserted a hold or an event at its disclosure, and never deleted it.

**Cause.** An upsert was selected for the parties of the causing entry, which need not be those of the deletion. Corrections and annulled
containers had the same fault.

**Fix.** Only the parties of the row select an upsert. A disclosure changes a container only for its holder, and an annulment deletes it for
every former holder.

**Tests.** `TestListsFeedsAndWatchesAgreeOnRandomHistories`.
