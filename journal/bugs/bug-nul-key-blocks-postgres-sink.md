# One key with many U+0000 blocked the table records

**Found by** an independent model that checked the use of libraries.

**Symptom.** PostgreSQL refused the row with 54000, and the stream retried without end.

**Cause.** The primary key held the key twice, once with three bytes for each U+0000.

**Fix.** The readable copy is cut at 1,536 bytes; `raw_key` stays exact. An index on a hash would have needed a migration.

**Tests.** `TestRecordsHoldTheLongestKeyWithManyZeroBytes`.
