# REST pages were refused instead of waiting

**Found by** an independent model that tested the fixes of the memory limits.

**How it showed.** With 48 readers of full pages, about 40% of the reads got `RESOURCE_EXHAUSTED` at once.

**Cause.** The initial reservations filled the smaller pool, and a page cannot wait for the room for its JSON text while it holds memory itself.

**Fix.** A REST page waits for 12 MiB before it is built, which covers the text of an ordinary page.

**Cost.** 13 REST pages or 40 gRPC pages are built at once, where 64 were.

**Test.** `server.TestOrdinaryJSONPageNeedsNoMoreThanItHasWaitedFor`.
