# A sink exited during pg_restore

**Found by** an independent model that tested the fixes of feeds and sinks.

**Symptom.** It exited with SQLSTATE 42P10 during `pg_restore --clean`.

**Cause.** It resumed from the restored cursor before the restore had added the primary keys.

**Fix.** A session starts only once its tables have their keys. A running sink retries every SQL error in that step.
Cost: if one table is dropped for good, the sink logs that with each retry instead of exiting.

**Tests.** `TestSinkWaitsUntilARestoreHasAddedThePrimaryKeys`.
