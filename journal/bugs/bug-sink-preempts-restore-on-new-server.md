# The sink preempted a restore on a new server

**Found by** an independent model that tested the sink.

**Symptom.** `pg_restore` failed with "already exists" on a newly initialized server.

**Cause.** The sink identified a database by its OID, which a new server reuses, and so waited 1 s instead of a minute.

**Fix.** It also compares the start time of the server. Test: `TestSinkWaitsAMinuteForARestoreOnANewServerWithTheSameOID`.
