# A truncated manifest lost both of its copies

**Found by.** An independent model that tested the storage.

**Symptom.** The manifest lost its last sector. Its first copy was intact, but the node discarded its ledger.

**Cause.** The reader split the file in half to find the copies.

**Fix.** It looks for a copy at each page, and takes the length from the copy itself. A spare file now holds a third copy, so that
a node can take its ledger back after losing the whole manifest. That costs one more sync for each flush and merge, off the path
of writes. Earlier releases ignore the file.

**Test.** `TestEitherCopyOfAManifestSurvivesAChangeOfLength`, `TestStorageThatHasLostItsManifestIsTakenBack`.
