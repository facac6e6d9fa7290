# A large request kept five times its size

**Found by** an independent model that tested the clients. Concurrent large requests that were rejected took a node to 2.7 GiB.

**Cause.** A request's payloads are appended to one buffer, and each kept the array that the buffer had at its time. A heap profile showed 450 MiB of
them, under reservations of 128 MiB. The decoder of log entries made the same mistake with its frames, and held 300 MiB more.

**Fix.** Both refer to the final buffer. The peak resident size under 32 REST clients with rejected requests of 7 MB fell from 1,723 to 1,125 MiB.

**The collector's share.** It let any heap reach twice its live size, so a node with all budgets full could take 7.9 GiB where the manual advises 6. The share is now
at most 1 GiB, or a tenth of a heap over 10 GiB, from the next adjustment on, which comes within 2 s. We found this by calculation. With 216 REST clients that sent large writes and read large records and pages,
a node peaked at 0.9 to 1.4 GiB, and the limit made no measurable difference.

**Tests.** `TestPayloadsKeepNoOutgrownBuffer`, `TestFramesKeepNoOutgrownBuffer`, `TestHeapWithFullBudgetsFitsTheAdvisedMemoryAtAnyAllocationRate`.
