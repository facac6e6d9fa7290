# Another file's id column overwrote a gate-in

Found by an independent model that tested the importer's fixes. A file without flags corrected an earlier move, because both had a column `No` with the value 1.

**Cause.** Rows inherited the id column of their source, and all files without a source have the empty one.

**Fix.** Only a named source's rows inherit it. Without one, a row of the same type with an equal value is held as `repeated_event`.

**Tests.** `TestPrivateTruckerIdentifiesAnUndatedGateIn`.
