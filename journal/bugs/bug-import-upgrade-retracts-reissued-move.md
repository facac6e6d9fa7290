# The upgrade from 0.3.0 retracted a reissued move

Found by an independent model that tested the importer. The first import of a container after the upgrade retracted a valid gate-out, and exited with 0.

**Cause.** The record of a move that was cancelled before it was sent has no position. It was matched by version, type and time with the entry that the reissue's record names.

**Fix.** A record without a position matches no entry that another record names, and a cancelled one no standing entry. When stored positions collide, the desired move keeps the entry.

**Tests.** `TestUnsettledRecordsOfRelease030`, `TestDisturbedImportsEqualTheTruth`.
