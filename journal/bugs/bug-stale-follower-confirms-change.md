# A follower that was cut off confirmed a membership change

**Found by** an independent model that tested the company log.

**Symptom and cause.** `node remove` printed "It can be stopped" for a leader that stayed a voter. A node reported a change as done if its own
membership showed the result, and the node that was asked had never learned of the leader's addition. Additions, promotions and transfers had the same fault.

**Fix.** A node reports a result only after it has committed up to a read index that it requested after the call. The command line no longer sends
a change to a node that the leader reports as down.

**Test.** `companylog.TestFollowerThatIsCutOffConfirmsNoChange`.
