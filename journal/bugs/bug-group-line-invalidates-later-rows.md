# A group line with one empty cell made all later rows invalid

Found by an independent model that tested the last fixes. `Vessel,ANNA,Voyage,412,` and `Units,,kg,kg` counted as headers.

**Cause.** Any row with two words and one empty cell was a possible header, whether or not it named a shared column.

**Fix.** [One rule](bug-second-header-with-page-number-shares-cells.md) replaces that case. A placeholder such as `illegible` in the container column
marks a move. `,Export` under `container,seal` [still counts as a header](../limits-without-a-fix.md), since it has the form of `,Rate`.

**Tests.** `TestGroupLineWithOneEmptyCellFailsAlone`, `TestTextRowBetweenNumbersFailsAlone`, `TestGeneratedLabelsFailAlone`.
