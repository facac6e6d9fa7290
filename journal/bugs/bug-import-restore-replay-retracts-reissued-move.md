# Repeated files retracted a reissued move after a restore

Found by an independent model that tested the importer. An original, its change, its cancellation and a reissue were imported again in order. The change went into the reissue's entry, and the cancellation retracted that.

**Cause.** The original was bound to its retracted entry, and the next plan adopted the standing entry with the same type and time. With several entries, adoption took the newest.

**Fix.** A move takes the oldest unbound entry of the lost period that has had its values, and no further one until its cancellation is repeated. A cancelled move without a binding, or one with values that the entry has never had, is held instead of bound. So is a change to a value that a lost correction has set and a later entry has replaced.

**Cost.** A new change back to a value of the lost period needs `--apply`. Counting cancellations against withdrawn entries was rejected: a cancellation and a reissue in one file write no entry.

**Tests.** `TestRepeatedFilesChangeNoEntryOfTheLostPeriod`, `TestDisturbedImportsEqualTheTruth`.
