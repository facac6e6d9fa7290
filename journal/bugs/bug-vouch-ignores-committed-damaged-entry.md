# A vouch succeeded, but changed nothing, if a committed entry was damaged on every node

**Found by** an independent model that tested the fixes of the company log.

**Symptom and cause.** Each vouch exited with 0, and the company stayed down. A vouch drops only entries that are not known to be committed.

**Fix.** It now fails, and names `nerova backup restore`, as does the runbook.

**Rejected.** Dropping the entry: a node's state may include it, and clients hold its position. Only a restore starts the generation that refuses such positions.

**Cost.** An operator cannot vouch for a node until its repair of committed entries has ended. It does not vote before that anyway.

**Test.** `companylog.TestVouchForADamagedCommittedEntryNamesTheRestore`.
