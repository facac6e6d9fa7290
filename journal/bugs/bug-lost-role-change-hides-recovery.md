# A company whose role change was abandoned never learned of the recovery

**Found by** an independent model that tested the operator's tools.

**Symptom.** An offline recovery abandoned a promotion or demotion. That company called every voter unreachable, and answered linearizable reads from the lost entries.

**Cause.** Only the agent's messages told a company of a recovery. It selects their transport by the role in its own ledger, and the voters accepted it only on the other one.

**Fix.** While more than f voters are unreachable, the leader asks each voter for its recoveries every 5 s. It needs f + 1 equal answers, as a restore does.
The query enters neither the link's pool nor the agent's view of who is reachable. A contacts file that lists the recovery counts as well, if more than f of its
voters have their recovery keys in the ledger.

An abandoned CA rotation or admission leaves the voters with none of the company's CAs. So the answer is stapled to the voter's TLS certificate, encrypted under the
consortium's ID, and the voter then refuses the connection. The caller has authenticated the voter by then, and sends no certificate.

**Failed attempts.** The first query accepted any certificate from a caller that knew the consortium ID, which broke the promise that the port accepts only the members' CAs.
The second accepted a company in any present or former role, and so missed an abandoned rotation.

**Cost.** A new protocol on the `consortium` port, which earlier releases refuse. During an outage, one handshake for each company and voter every 5 s.
Whoever knows the consortium's ID and reaches that port learns the epoch and index of each recovery, which any later receipt shows too.

**Tests.** `operations.TestCompanyLearnsOfTheRecoveryThatAbandonedItsRole`, `TestContactsFileRevealsTheRecoveryThatAbandonedAnAuthority`,
`TestCompanyWithoutContactsLearnsOfTheRecoveryThatAbandonedItsAuthority` and `join.TestOnlyContactsOfTheSameConsortiumListAFork`.
