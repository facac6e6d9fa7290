# A node of 0.4.0 publishes a private trucker

Found by an independent model that tested the importer's second fixes. In a rolling upgrade, an unrelated import at a node of 0.4.0 sent the trucker that an upgraded node had kept private.

**Cause.** The stored fact has the trucker among its values, and 0.4.0 ignores the mark that makes it private.

**Fix.** None; the bug is open. Storing the trucker in a new field was rejected without a trial: 0.4.0 drops unknown fields, and the trucker is what tells two undated gate-ins apart.

**Tests.** `TestStoredFactHidesItsPrivateTruckerFromRelease040` is expected to fail.
