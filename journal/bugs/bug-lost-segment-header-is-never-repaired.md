# A header that every node had lost was never repaired

**Found by** an independent model that tested restores.

**Symptom.** Every entry was intact, but the segment stayed damaged and was never archived. A restore needed `--accept-lost-segments`, and called its entries unreadable.

**Cause.** A repair took the header only from another copy.

**Fix.** The header is the tree's right edge before the segment, so the repair reads it from the earlier blocks, and verifies the root as always. A restore does that once it has opened its copy.

**Tests.** `TestHeaderThatNoCopyHasIsDerivedFromTheEarlierSegments` and `TestCloneNeedsNoConsentForLostHeaders`.
