# A second table was shared if nothing marked its header

Found by independent models that tested the import's fixes. The cells below `Box,Customer` became seals, while the row
`illegible,broken` refused a whole file with one table.

**Cause.** The parser guessed whether a row was a header from empty lines, known names and the formats of its neighbours.
The two rows above have one form, so each repair of one case broke the other.

**Fix.** The parser no longer decides. A row without a container that has no value of a move is a possible header, and a later row is
`INVALID` if such a word stands above one of its shared values, or above all its values. The rows above it are imported. Only a
header that names a container column refuses the file. The rules about empty lines, labels and neighbours are deleted.

**Cost.** A row of plain words holds back the rows below it until it is removed, also between seals such as S1 and S2.
[Two forms of header](../limits-without-a-fix.md) are still taken for bad rows.

**Tests.** `TestUnmarkedHeaderIsDetected`, `TestRowWithoutAContainerFailsAloneIfItHasAMovesValue`, `TestRepeatedHeaderEndsAPossibleTable`.
