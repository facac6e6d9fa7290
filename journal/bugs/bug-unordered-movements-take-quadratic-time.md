# A request of unordered movements never committed

**Found by** an independent model that tested the custody fixes.

**Symptom.** 10,000 movements of one container, newest first, stayed pending for over a minute.

**Cause.** The check for stale events read the whole custody once for each movement.

**Fix.** A forecast keeps each container's bound, and its last projection, until an operation other than a timely movement or
a remark commits. Keeping every projection was rejected for its memory. A request that still needs over 2 million reads is
refused with the advice to split it, because skipping the check would admit old reports.

**Tests.** `TestForecastReadsTheHistoryOnceForAllMovements`, `TestForecastEndsAtItsReadLimit`.
