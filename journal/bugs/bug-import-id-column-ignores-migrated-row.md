# An id column did not find a row of 0.3.0

Found by an independent model that tested the importer. With `--identity column:`, an edited row that 0.3.0 had imported was recorded a second time.

**Cause.** A converted record has no key, and a row with a key skipped every check for copies.

**Fix.** A new row's id is compared with the columns of the converted records, and continues the only one that has it. A key rules out a copy only against a key of the same source.

**Tests.** `TestUnknownKeysAndOrdersDecideNothing`.
