# A large `Submit` waited for room without a limit

**Found by:** an independent model that tested the clients.

**Symptom:** While two goroutines kept the lane full, a `Submit` of 10 MB was neither sent nor ended by its `RequestTimeout`.

**Cause:** The wait for room used the caller's context instead of the call's deadline, and had no order, so small transactions
took all released room.

**Fix:** A lane grants room in the order of the waits, each until its deadline. The goroutine that releases room charges it to the
waiters, so that they need not wake each other in turn.

**Test:** `TestWaitForRoomEndsWithTheRequestTimeout` and `TestSmallWritesDoNotOvertakeALargeOneThatWaitsForRoom`.
