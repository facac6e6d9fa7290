# A late load passed the check after a reversal, or with consecutive dates

Found by an independent model that tested the import's fixes. The load committed before the company's own gate-in, and left
the wrong holder.

**Cause.** The check began at the last holder change, which can be a reversal within the custody. Its margin of 24 hours hid
the next date.

**Fix.** It begins where the custody began, as does the check of a reversal. Two dates without times need only be different
days.

**Test.** `TestReportsInAnyOrder`.
