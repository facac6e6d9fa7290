# An old CSV file undid a correction after a restore

Found by an independent model that reproduced the known bugs. The old row had never reached the ledger. After the restore it replaced the newer seal, with the exit code 0.

**Cause.** Only the lost first import ordered the rows, and a row was held only if a lost entry had its value.

**Fix.** A row is held if it replaces a value of the lost period, unless a revision or an issue time orders it after a stored fact with that value.

**Cost.** The first new CSV correction of such a value needs `--apply`, since it has the same inputs. `TestImportAfterARestoreRepeatsNoUndatedMove` now expects that hold.

**Tests.** `TestRepeatedFilesChangeNoEntryOfTheLostPeriod`.
