# A correction omitted the readers of an earlier one

**Found by** an independent model that tested custody.

**Symptom.** An event had got its details by a correction. Its named readers and recipients lost the whole event with the next one.

**Cause.** The readers came from the original entry alone.

**Fix.** They come from [all sources of the event](bug-correction-publishes-confidential-details.md).

**Tests.** `TestCorrectionsAndDisclosuresCoverAllEntriesOfAnEvent`.
