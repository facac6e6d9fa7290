# Two waiting arrivals replaced each other

Found by an independent model that tested the freight tasks. Each run sent two requests, and the acceptance of the later one made
the earlier moves stale.

**Cause.** A company's second request ends its first.

**Fix.** A row waits while the company has an open request for an earlier move. This holds for CSV rows too.

**Test.** `TestReportsInAnyOrder`.
