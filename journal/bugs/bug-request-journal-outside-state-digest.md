# Nodes could write different request journals without noticing

**Found by** an independent model that read the journal of request ids; a test confirmed it.

**Symptom.** Two nodes with different id tables and equal outcomes wrote different `REQUEST_IDS` entries when apply rules 6 started, and kept equal state digests.
Their private chains then differed until the company's next shared batch. A rebuild under apply rules 5 can cause that, because it does not notice the loss of an id without entries.

**Cause.** The digest covered the private chain's size and each outcome, but no byte of those entries.

**Fix.** It covers a checksum of each such entry, so the odd node is repaired at once. That changes apply rules 6, which are not released.

**Test.** `TestStateDigestDiffersOnceJournalsDo`.
