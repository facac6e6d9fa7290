# A former voter was not told of a recovery that it had missed

**Found by** an independent model that tested the operator's tools.

**Symptom.** A voter held an abandoned epoch, and was demoted or removed after the recovery. Its status named no problem, and it answered linearizable reads from the lost entries.

**Cause.** A company in an abandoned epoch needs the lists of recoveries of f + 1 voters. They answered a former member's heartbeats without that list.

**Fix.** They send it. A former member with more abandoned epochs gets no answer to its heartbeats, and so [asks for the list](bug-lost-role-change-hides-recovery.md).

**Test.** `operations.TestVoterThatWasRemovedAfterARecoveryLearnsOfIt`.
