# A node that started right after a kill found its port in use

**Found by** `TestHungSharedContractPausesOnlyTheSharedLane`, which failed once on a loaded machine.

**Symptom.** The new process had the process lock, and exited with `address already in use`.

**Cause.** An exiting process drops its POSIX locks first, and the kernel closes its sockets later, after any large deleted files.
A small program with a lock, a listener and such a file showed that order in 30 of 30 kills. The failed run left no proof that this was its cause.

**Fix.** The node retries a port that is in use for up to 5 s. A port that another program holds is thus reported 5 s later.

**Test.** `node.TestListenerWaitsForThePortOfAnExitingProcess`.
