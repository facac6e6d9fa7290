# A report waited for its own company's answer

Found by an independent model that tested the freight tasks. A discharge that equalled the carrier's open offer stayed `WAITING`.

**Cause.** Every matching open entry was taken for the company's own.

**Fix.** A row that would answer another company's offer or request is sent, and so accepts it.

**Test.** `TestReportsInAnyOrder`.
