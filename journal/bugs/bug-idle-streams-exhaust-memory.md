# Idle streams and incomplete headers are in no budget

**Found by** an independent model that tested the limits.

**How it shows.** 65,000 idle streams take 1.8 GiB beyond the memory budget, and lock out the administrator. Each connection can also
hold the headers of a request that it never completes.

**Cause.** Only the number of calls is limited, and headers are charged once `net/http` or gRPC has passed them on.

**Attempt.** We charged each call 20 KiB; an idle stream has 16 KiB of live heap and stacks. The promised 65,536 calls would take nearly the whole budget,
so that limit had to fall to 16,384. An independent model that tested the change found that an outage of other companies then filled it with pending
handoffs in 16 s, and the node refused private writes. That was worse, and weakened a promise, so we undid it.

**Fix.** [Idle calls have limits of their own](../admission.md#idle-calls).

**Test.** `TestIdleCallsAreChargedToTheMemoryBudget`.
