# Sinks that started together exited under repeatable read

**Found by** an independent model that searched public reports.

**Symptom.** A sink exited with "no rows in result set".

**Cause.** Its snapshot preceded the advisory lock.

**Fix.** Each transaction is read committed.

**Tests.** `TestSinksStartTogetherUnderRepeatableReadWithoutPreparedStatements`.
