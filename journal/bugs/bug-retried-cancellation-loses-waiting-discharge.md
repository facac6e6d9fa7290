# A retried cancellation forced a waiting discharge

Found by an independent model that tested the import's fixes. The discharge committed in the custody under reversal, and the
reversal withdrew it.

**Cause.** `--retry-rejected` also applied to the waiting reports that the file resumed.

**Fix.** It applies to the file's rows, and to waiting reports only with `--waiting`.

**Test.** `TestReportsInAnyOrder`.
