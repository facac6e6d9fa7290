# A waiting change was not listed

Found by an independent model that tested an earlier fix of the importer.
Of two overlapping imports, the one that changed a load's operator was `WAITING`, but `--waiting` never ran it.

**Cause.** Both wrote the same waiting record, and the conflict of a result's write was ignored.

**Fix.** A waiting report whose result conflicts is planned again, with the present waiting list.

**Test.** `TestReportsAfterAPendingStep`.
