# A node that was started right after a kill could refuse to run

**Found by** the second independent check, on a node with 143 million entries.

**Symptom.** `nerova node run` exited with "another process already runs", although that process had been killed.

**Cause.** A killed process holds its lock until its disk writes have ended and its memory is released. The new process waited a
fixed 2 s, which a slow disk or a large heap can exceed.

**Fix.** It waits for as long as `/proc` shows that the holder is exiting or has been sent SIGKILL. A longer fixed timeout would
have delayed the message for a node that really runs. Without `/proc`, or across PID namespaces, the 2 s remain.

**Test.** `TestProcessLockOutlastsTheTimeoutOnlyForAKilledHolder`. It simulates the slow exit; no node of that size was killed again.
