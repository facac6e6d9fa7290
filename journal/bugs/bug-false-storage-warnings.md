# Healthy nodes warned of storage faults

**Found by** an independent model that [checked release 0.2.0](../independent-check-0.2.md), as findings 12 and 16.

**How it showed.** After a reboot, 6 of 12 nodes warned that they could not serve a join snapshot. One node warned that its background check
had failed with "context canceled", while it installed a copy of the ledger.

**Cause.** A replay wrote an obsolete snapshot, and the cleanup deleted its temporary file before the rename. The installation of a copy
cancels the running check, which reported that as a failure.

**Fix.** The cleanup skips its turn during a write, which 0.2.0 already does. A cancelled check is no longer reported. Both fixes were parts
of other changes, and cost nothing.

**Tests.** `TestCleanupDoesNotFailTheWriteOfAnObsoleteSnapshot` and `TestScrubberWarnsOfAFailedRoundButNotOfACancelledOne` were added later.
Each fails with its fix removed. The runs that first showed the warnings were not repeated.
