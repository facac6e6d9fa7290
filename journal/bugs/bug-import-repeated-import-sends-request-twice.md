# Overlapping imports sent one request twice

Found by an independent model that tested the importer. Two imports both sent a stored discharge. The second request replaced the first, to which the row stayed bound, so the row was `expired` although it was accepted.

**Cause.** A repeated move fails by its expected version, but a request to the holder changes no version.

**Fix.** Such a request has a request id, as a correction has. A binding follows an equal request that has replaced its own, which also repairs those of 0.4.0.

**Cost.** Each request is submitted alone; see the figures in [the stored operations](bug-import-discard-sends-unsubmitted-row.md).

**Tests.** `TestInterruptedImportsSendNothingUnexpected`.
