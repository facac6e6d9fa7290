# A node of 0.4.0 publishes a private trucker

Found by an independent model that tested the importer's second fixes. In a rolling upgrade, an unrelated import at a node of 0.4.0 sent the trucker that an upgraded node had kept private.

**Cause.** The stored fact has the trucker among its values, and 0.4.0 ignores the mark that makes it private.

**Fix.** The stored fact has the trucker in a field of its own. That alone would not do: 0.4.0 drops unknown fields, the trucker tells two undated
gate-ins apart, and 0.4.0 would share it with the move's next row. So a page with that field has format 2, which 0.4.0 refuses.

**Cost.** During the upgrade, a node of 0.4.0 fails the rows of such a container. Other containers keep format 1.
Encoding and decoding a page of four facts takes 102 µs instead of 68 µs.

**Tests.** `TestStoredFactHidesItsPrivateTruckerFromRelease040`, `TestOnlyAPageWithAPrivateTruckerHasAFormatThatRelease040Refuses`.
