# An import of many corrections always failed

Found by an independent model that tested the freight tasks. Each row was `FAILED` with the size limit of a shared request.

**Cause.** The node adds a proof to each correction after the import has sized its request.

**Fix.** The import halves a request that the node refuses as invalid. We did not estimate the proofs, whose size depends on their
entries and on the consortium.

**Test.** `TestCorrectionsWithProofsFitTheirRequests`.
