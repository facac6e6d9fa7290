# A history's page token failed across versions after an offline recovery

**Found by** a model that read [the check of shared generations](bug-shared-positions-compared-by-index.md), of which it was a regression.

**How it showed.** The cursor in a token was `TSTU0000020:shared.2:356`, where the code of 0.2.0 accepts only an index. In the other direction,
an upgraded node took the index in a token of 0.2.0 for a position of the lost generation. Either ends a listing in a rolling upgrade.

**Cause.** The generation was added to the part of the token that 0.2.0 parses, and its absence meant generation 1.

**Fix.** That part holds only the index again. The chain name is the token's prefix, which 0.2.0 ignores.

**Cost.** A token that a node of 0.2.0 writes or reads has no check of its generation, as in that release.

**Test.** `TestPositionsOfAnotherSharedGenerationAreNotServed`.
