# Pages with a large JSON text were refused after they were built

**Found by** an independent model that tested the clients. With 20 REST readers, two thirds of the pages of binary records got 429 without a wait.

**Cause.** A page whose estimated text exceeded its reservation tried to grow it, which fails whenever another call waits for the same part.

**Fix.** Such a page waits for the part for receipts, and then returns its first reservation. No holder of that part waits for pages, so this cannot
deadlock, as a wait for the page's own part would. A more exact estimate would have left the bug for text with many escapes. The text of a page from
another node is now charged as well.

**Test.** `TestPageWhoseTextOutgrowsAFullPoolIsNotRefused`.
