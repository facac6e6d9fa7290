# A node that refused all writes for disk space was ready

**Found by** an independent model that followed the runbooks.

**Symptom and cause.** Only the status checked the disk reserve. `/readyz` answered 200, and `nerova_ready` was 1.

**Fix.** Both report the refusal, without the sizes, because `/readyz` needs no credential. `nerova cluster up` still counts such a node as started.

**Cost.** A load balancer that checks `/readyz` sends such a node no reads either.

**Test.** `operations.TestNodeThatRefusesWritesForDiskSpaceIsNotReady`.
