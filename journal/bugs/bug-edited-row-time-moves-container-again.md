# A row with an edited time moved its container again

Found by an independent model that followed up the known leads. A handoff that was edited to after the container's return
committed a second time.

**Cause.** Only the time told a row from an earlier move.

**Fix.** The row is `ambiguous_row` if a seal, its line and private cells, or the lack of a move between marks it as a copy;
docs/import.md has the rules. A row with none of these equals the next voyage, and still commits. We did not let
`--retry-rejected` correct the old move, because a user may add it for another row. A CSV row now reads 35 days of its container's
history.

**Test.** `TestCopyOfARowIsNoSecondMove`.
