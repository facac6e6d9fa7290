# A retracted move was recorded again

Found by an independent model that tested the import's fixes. After a late load or a reversal, an old file recorded a retracted
gate-in as a `receive`.

**Cause.** The import took any retraction outside the custody for its own.

**Fix.** The import retracts nothing by itself any more, so a retracted row always needs `--retry-rejected`.

**Test.** `TestReportsInAnyOrder`.
