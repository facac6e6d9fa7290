# The signer of a cancelled recovery plan never left its epoch

**Found by:** an independent model that tested the fixes of the operator's tools.

**Symptom:** The operators signed a plan, but then approved the new key by governance. The signer kept waiting for
`recovery apply`, with stale shared state. No release had this bug.

**Cause:** A signature froze the epoch against every ordinary certificate, because one may cover abandoned entries.

**Fix:** The freeze ends once 2f + 1 members, on their current connections, are in a later epoch and have sent an
ordinary certificate as the end of this one. A plan needs n - f signers, so one of those members would be a correct
signer, which is frozen: no plan of this epoch can be applied. With 2f or fewer the freeze holds, since f may be faulty
and f may have taken no part. A command that withdraws a plan was rejected, because an operator could run it after the
plan has been applied elsewhere. No message or format changes.

**Test:** `TestFreezeEndsOnceTooManyCompaniesHaveEndedTheEpochWithoutARecovery`.
`TestFrozenCompanyAcceptsNoCertifiedSlotEvenAfterARestart` required the bug, and now requires the freeze against 2f companies.

Among four companies, 2f + 1 are all the others, which [a later fix](bug-frozen-signer-needs-every-company.md) reduces.
