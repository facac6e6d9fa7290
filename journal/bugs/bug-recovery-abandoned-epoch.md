# The signer of a recovery plan adopted the entries that the plan abandons

**Found by:** an independent model that tested the global layer.

**Symptom:** A participant that was cut off during step 4 fetched the abandoned entries from a company that took no
part. Two branches then had one epoch number, and neither had a quorum. If the abandoned entries ended the epoch, their
holder was never told.

**Cause:** `recovery sign` changed nothing on the nodes, so the abandoned certificates stayed valid for them. Agents
compared only epoch numbers.

**Fix:** Before it writes a signature, `recovery sign` calls the new admin method `AcceptRecoveryPlan`. The agent
commits a write that freezes the epoch: it then takes no decision, share or certificate but that of a recovery. Only the
attempt to sign a plan of a later epoch, which no recovery started, lifts that, because the company must then catch up.
Agents also send their list of recoveries with each heartbeat. Two companies on different branches exchange nothing
else, and f + 1 equal reports tell a company to restore. A file on each node was rejected, since a node that is down or
replaced would lack it. Earlier executables ignore the write and the message, and their nodes refuse the new `recovery
sign`.

**Test:** `TestFrozenCompanyAcceptsNoCertifiedSlotEvenAfterARestart`, `TestSignerOfAPlanRefusesAnAbandonedEpoch`.
