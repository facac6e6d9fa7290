# A carrier's copy took custody under another time zone

Suspected by an independent model that tested the import's fixes, and confirmed by a test. A carrier imported a terminal's gate-in with
another `--timezone` than the terminal, and became the holder.

**Cause.** Another company's arrival was recognised only by its instant.

**Fix.** Its clock time counts too, and such a row is `ambiguous_row`.

**Test.** `TestCarriersCopyInAnotherTimezoneTakesNoCustody`.
