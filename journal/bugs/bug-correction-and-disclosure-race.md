# A correction and a disclosure that overtook each other hid the event

**Found by** an independent model that tested custody.

**Symptom.** Both committed, and the recipient could not read the corrected event.

**Cause.** Each was prepared without the other, and neither takes a condition.

**Fix.** After the commit, the node compares the entry with those before it, and discloses what the recipient lacks before it answers.
It does so for a retry too, and keeps following a request that it has answered as pending.

**Cost and remainder.** The event's entries are read twice. The further disclosure counts against the allowance, and is lost if the
node stops and no client repeats the request. Only the contract could queue it durably. A leader that scans the chain for such entries
was rejected for its cost.

**Tests.** `TestRecipientReadsACorrectionThatIsConcurrentWithItsDisclosure`.
