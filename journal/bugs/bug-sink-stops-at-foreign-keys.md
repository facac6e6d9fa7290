# A user's foreign key stopped the PostgreSQL sink

**Found by** independent models that tested the sink.

**Symptom.** With a foreign key from `events` to `containers`, the sink exited at the next registration. It also exited when a user's row referred to a deleted record.

**Cause.** It wrote changes in the order of the feed, which has an event before its container, and can end a page between the two. It took each refusal by a constraint for permanent.

**Fix.** A transaction has whole ledger entries. It defers what can be deferred, upserts the referenced table first, and deletes from it last. A refusal is logged and retried,
while the other stream goes on. No sink can delete a row that a constraint keeps, so that stream waits until the user's row is gone.
Nor can it satisfy a key that the ledger contradicts. A second tester showed that for `events` to `containers`, since a remark outlasts an annulment. Dropping the remark or keeping
the container would make the tables differ from the API, so the sink names the constraint and waits.

**Tests.** `TestForeignKeysBetweenTheTablesStopNoChange`, `TestSinkWaitsUntilNoRowRefersToADeletedRecord`.
