# `--discard` left its move after a restore

Found by an independent model that tested the importer. The repeated row had adopted its own entry. Discarding it exited with 0, and the entry stood.

**Cause.** An adopted entry counted as an operator's, which a discard must not retract.

**Fix.** If the entry is of the lost period and has the form of an import's, the row is held, and the reason says to retract it. Retracting was rejected, since an operator can have sent an equal entry.

**Tests.** `TestRepeatedFilesChangeNoEntryOfTheLostPeriod`.
