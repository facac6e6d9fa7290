# The sink scanned records for each write

**Found by** an independent model that tested the fixes of the sink.

**Symptom.** After an interrupted first copy, 100,000 records took over a minute instead of seconds.

**Cause.** The checksum's read of the old row had a plan for the empty table that autovacuum had seen, and the copy is one transaction.

**Fix.** The sink's writes disable sequential scans and JIT compilation. That also applies to a user's triggers.

**Tests.** `TestWritesScanNoTableThatTheStatisticsShowAsEmpty`.
