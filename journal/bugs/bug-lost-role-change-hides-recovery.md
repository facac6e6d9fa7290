# A company whose role change was abandoned never learned of the recovery

**Found by** an independent model that tested the operator's tools.

**Symptom.** An offline recovery abandoned a promotion or demotion. That company called every voter unreachable, and answered linearizable reads from the lost entries.

**Cause.** Only the agent's messages told a company of a recovery. It selects their transport by the role in its own ledger, and the voters accepted it only on the other one.

**Fix.** While more than f voters are unreachable, the leader asks each voter for its recoveries every 5 s, over a protocol that accepts a company in any
present or former role. It needs f + 1 equal answers, as a restore does. The query enters neither the link's pool nor the agent's view of who is reachable.

An abandoned CA rotation or admission hides the recovery too, because the voters then know none of the company's CAs. So a contacts file that lists the recovery
counts as well, if more than f of its voters have their recovery keys in the ledger.

**Failed attempt.** The first query accepted any certificate from a caller that knew the consortium ID. That found an abandoned rotation without a contacts
file, but broke the promise that the port accepts only the members' CAs. So that case stays open.

**Cost.** A new protocol on the `consortium` port, which earlier releases refuse. During an outage, one handshake for each company and voter every 5 s.

**Tests.** `operations.TestCompanyLearnsOfTheRecoveryThatAbandonedItsRole`, `TestContactsFileRevealsTheRecoveryThatAbandonedAnAuthority` and
`join.TestOnlyContactsOfTheSameConsortiumListAFork`. Open: `TestCompanyWithoutContactsLearnsOfTheRecoveryThatAbandonedItsAuthority`.
