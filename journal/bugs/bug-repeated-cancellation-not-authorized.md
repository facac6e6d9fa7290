# A repeated cancellation was refused

Found by an independent model that tested the freight tasks. It was `not_authorized` if the carrier had reported the same move.

**Cause.** Once the company's own entry was retracted, the carrier's matched.

**Fix.** A cancellation stays with the entry that its record names.

**Test.** `TestReportsInAnyOrder`.
