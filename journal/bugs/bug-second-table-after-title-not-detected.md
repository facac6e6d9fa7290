# A second table below a title was not detected

Found by an independent model that tested the import's fixes. The private cells of a second table were shared as seals.

**Cause.** Its header had to follow an empty line directly, and could have no cell such as `Total`.

**Fix.** Titles may lie between the empty line and the header, or replace that line. A label such as `Total` marks a total row
only in the container column or beside a quantity, and a minority of the header's cells may have digits.

**Test.** `TestSecondTableIsFoundWhateverItsRows`.
