# A further column made every revision unordered

Found by an independent model that tested the importer. A file with a revision column was imported again with another shared column, and each row was held.

**Cause.** Two readings of one row have one revision.

**Fix.** A row's later reading follows its earlier ones.

**Tests.** `TestUnknownKeysAndOrdersDecideNothing`.
