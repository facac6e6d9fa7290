# `--discard` first sent a row that was not submitted

Found by an independent model that tested the importer. An outage stopped an import before a correction, whose row was `FAILED`. Discarding the row sent the correction with its private note, and then removed it.

**Cause.** A round stored all operations before it sent any, and any import sends a stored operation.

**Fix.** Operations are stored in the group in which they are in flight, once the previous group has its results. A row with a stored operation is `PENDING`. Removing unsent operations at the stop was rejected: it needs a write after the timeout, and races with other imports.

**Cost.** Corrections and requests are stored and sent 256 at a time, and requests no longer share a submission. With 4,000 rows and four companies on four shared cores, in three alternating runs, corrections took 1.35 to 1.59 s instead of 0.80 to 1.12 s, and requests 1.31 to 1.47 s instead of 0.42 to 0.67 s. New moves took 0.26 to 0.35 s, against 0.24 to 0.32 s. A stored operation that the node then refuses is `PENDING`, and is still sent before a discard.

**Tests.** `TestInterruptedImportsSendNothingUnexpected`.
