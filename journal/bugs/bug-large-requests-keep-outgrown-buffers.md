# A large request kept five times its size

**Found by** an independent model that tested the clients. Concurrent large requests that were rejected took a node to 2.7 GiB.

**Cause.** A request's payloads are appended to one buffer, and each kept the array that the buffer had at its time. A heap profile showed 450 MiB of
them, under reservations of 128 MiB. The decoder of log entries made the same mistake with its frames, and held 300 MiB more.

**Fix.** Both refer to the final buffer. The peak resident size under 32 REST clients with rejected requests of 7 MB fell from 1,723 to 1,125 MiB.
The resident size can still exceed the budget, because the collector lets the heap reach twice its live size.

**Tests.** `TestPayloadsKeepNoOutgrownBuffer`, `TestFramesKeepNoOutgrownBuffer`.
