# A second CSV header with coded names shared private cells

**Found by** an independent model that tested the import.

**How it showed.** The rows below `Leased,Move,Date,REF1,REF2` committed with a private reference as their seal.

**Cause.** Above a private column, only a word counted as a name.

**Fix.** A code counts too, if it has a letter and no move has it, or if the row repeats a shared name of the first header.
A group line with such a code in every column now stops the rows below it.

**Test.** `TestHeaderWithCodedNamesIsDetected`.
