# Another option recorded a move again

Found by an independent model that tested the freight tasks. A later `--column event_type=`, or another `--timezone` for an edited
row, doubled the move. So did another `--timezone` for an EDIFACT file.

**Cause.** The fingerprint has the event type, and was stored only for a move's first row.

**Fix.** A row matches the company's entry with the same clock reading in another offset, or with no event type. That needs no
stored alias, so it also finds the moves of earlier releases. Each new spelling of a row now gets its alias too.

**Test.** `TestCopyOfARowIsNoSecondMove` and `TestReportsInAnyOrder`.
