# A custom contract's large row stopped every node

**Found by** an independent model that tested the core.

**How it showed.** One call of a shared contract wrote a value of 75 MB. Every node of every company exited, also at each restart.

**Cause.** The executor checked the size of a key, but not of a value. The store then set the error that both lanes share.

**Fix.** Such a transaction is rejected as `malformed`. No stored outcome changes, because no node could store one that committed.

**Test.** `execution.TestValueAboveTheLimitOfTheStoreIsARejection`.
