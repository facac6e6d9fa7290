# A token cancelled a move that it may not retract

Found by an independent model that followed up the known leads. Its waiting cancellation replaced another token's gate-out.

**Cause.** The two reports ran as one, without the transaction for which the scope is checked.

**Fix.** An amendment that meets another credential's report needs `retract` or `correct`. Otherwise it is `FAILED`, and the other
report runs alone.

**Test.** `TestReportsInAnyOrder`.
