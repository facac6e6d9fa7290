# A verified disk was unverified again after a restart of the process

**Found by** an independent model that tested the company log.

**Symptom and cause.** A follower of an idle company was verified after a reboot. A later restart of its process, with another node down, left no leader.
The sync counter is stored only after a frame, and the verification changed nothing in the log, so no frame followed.

**Fix.** Each verification, also by an operator, saves the hard state and thus forces a frame. Storing the counter at once would claim entries that may not be synced yet.

**Test.** `companylog.TestVerificationOfAnIdleLogOutlastsARestart`.
