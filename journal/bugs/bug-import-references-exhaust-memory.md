# A header that every row repeats exhausted a node

Found by an independent model that tested access and limits. An EDIFACT file of 0.8 MB took a node past 4.5 GiB.

**Cause.** Each row's record copies the header's references or column names. The estimate missed that, and a reservation above its
pool's limit succeeded with the whole pool.

**Fix.** The estimate counts the parsed rows, so such a file is refused before any write. A reservation of an import fails at the
pool's limit, and each round reuses that of the round before.

**Test.** `TestMemoryEstimateCoversWhatRowsRepeat` and `TestImportCannotReserveMoreThanItsPool`.
