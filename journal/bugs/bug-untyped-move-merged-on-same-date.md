# Two moves on one date were merged

Found by an independent model that tested the import's fixes. A row without an event type and a gate-in on the same date became
one entry.

**Cause.** They were taken for one row whose type column was mapped later.

**Fix.** With only a date, that needs the same file name, line and other fields. Otherwise the row is `ambiguous_row`.

**Test.** `TestCopyOfARowIsNoSecondMove`.
