# A vouch discarded writes that a ledger or a running node held

**Found by** an independent model that tested the fixes of the company log.

**Symptom.** The last frames of two logs of three were zeroed. After a vouch for both, they elected one of themselves. The writes that they lacked were
lost, although the third node ran and every ledger had applied them.

**Cause.** `Vouch` compared the log with nothing, and a reinstated log voted like any other.

**Fix.** That case [needs no vouch any more](bug-damaged-tail-with-term-change-is-not-repaired.md). For the logs that still do:

- `Vouch` fails if the ledger has applied an entry that neither this log nor a running voter has. The error names the restore, which keeps the ledger.
- A node whose log ends before its ledger votes for no candidate that does too. That needs no stored state, so it outlasts a restart.
- After a vouch for a known loss, a node refuses each candidate that is behind a voter which has campaigned in the last 5 s, until it hears a leader.

**Rejected.** Refusing every log that ends before its ledger: a follower applies committed entries before its own sync, so that can follow a plain power loss.

**Cost.** If no log has the ledger's last entry, the company needs a restore instead of a vouch.

**Tests.** `companylog.TestVouchRefusesAZeroedLogThatEndsBeforeItsLedger`, `TestVouchReinstatesNoLogThatEndsBeforeItsLedger` and
`TestReinstatedLogsElectNoLeaderThatLacksTheRecordsOfARunningNode`.
