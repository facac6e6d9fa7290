# The sink exited without prepared statements

**Found by** an independent model that searched public reports.

**Symptom.** With the driver's settings for a pooler, the first JSON record failed with 22P02.

**Cause.** The document was passed as bytes, which those modes send as `bytea`.

**Fix.** It is passed as text.

**Tests.** `TestSinksStartTogetherUnderRepeatableReadWithoutPreparedStatements`.
