# One bad CSV move made the later rows invalid

**Found by** an independent model that tested the import.

**How it showed.** A truck without a container, or a truncated number, was taken for a header if a shared cell had a word.

**Cause.** A time counted only with a known event type, and a marking only with five digits.

**Fix.** The start of a container number makes a row a move. A rule for rows with a time shared private cells, and was undone.

**Test.** `TestBadMoveWithAWordInASharedColumnFailsAlone`.
