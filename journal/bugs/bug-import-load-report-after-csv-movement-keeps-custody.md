# A load report after a CSV movement handed nothing over

Found by an independent model that tested the importer. The COARRI load only corrected the `LOAD` movement, and exited with 0.

**Cause.** The earlier row was the merged move's creator, which alone decided whether the move has a receiver.

**Fix.** The message is the creator. The row is held as `differs` until `--apply` replaces the movement, and rejected if its operator is unknown.

**Tests.** `TestLoadsLeaveTheRightHolderOrAHold`.
