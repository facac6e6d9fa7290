# Tests in virtual time crashed the race detector

**Found by** CI, which failed with a signal and no report of a race in `internal/network/transport`. Two [earlier](../flaky-tests.md#two-faults-of-the-test-environment)
[crashes](../commit-tail.md) had been blamed on `testing/synctest` without a proof.

**Cause.** Go 1.26 gives all timers of a bubble one race detector context (`unlockAndRun` in `runtime/time.go`). The bubble's root goroutine runs most
of them, one at a time. But a receive from a timer that has already expired runs it on the receiver's thread (`maybeRunChan`), so two such receives in
parallel corrupt that context. Sixteen goroutines that receive from `time.After(0)` crashed 10 of 10 processes with eight processors, and none of 10 with one.
A breakpoint counted 60 to 943 such receives in one run of each of five tests of the transport.

We did not reproduce the crash with those tests themselves: 97 runs passed on a saturated machine, where threads rarely run in parallel. The end of CI's
output does not name the test.

**Fix.** `virtualtime.RunTest` replaces `synctest.Test`, and the linter forbids the latter. Under `-race` it runs the bubble on one processor, where a
timer's function cannot be interrupted. The detector follows synchronization, so it still finds races, and the run without `-race` keeps all processors.

**Rejected.** Rewriting the one test, as we did before, leaves the cause in every other. `-cpu 1` would serialize the tests in real time too.

**Test.** `virtualtime.TestParallelReceivesFromExpiredTimers`, under `-race`.
