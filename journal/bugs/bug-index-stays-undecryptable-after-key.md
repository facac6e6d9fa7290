# The container index stayed undecryptable after a key was installed

**Found by** an independent model that tested the connectors.

**Symptom.** A key that was installed under 1 s before the index's check left rows `UNDECRYPTABLE`, also after a restart.

**Cause.** The index read the key files itself, and so had a digest of keys that the opener had not loaded yet.

**Fix.** The opener owns the digest, and only adds keys. A list also checks it. The digest has a new label, so each node rebuilds its index
once, which repairs stored rows.

**Tests.** `TestGrantThatDoesNotOpenIsReadAgainOnlyWithANewKey`, `TestListsFeedsAndWatchesAgreeOnRandomHistories`.
