# Companies whose disks were all rolled back signed again

**Found by:** an independent model that checked the system under faults, and one that reviewed the code.

**Symptom:** Three of four companies were reverted to old disks. They formed a quorum, decided the lost slots a second time, and noticed
nothing. A single such company signed a rival to its undecided batch, and was recorded as an equivocator.

**Cause:** A company looked for its own lost batches in the shared chain, but voted and sent batches meanwhile, and never looked among
undecided ones.

**Fix:** After all its nodes have restarted, a company sends no batch, vote or checkpoint signature until it has heard a quorum, applied
what they have certified, and searched that for a lost batch. It waits up to 2 s for the other f, which may be the only intact ones. It asks
any company that claims a later batch of its own for that batch, and stops if the signature is valid, so one honest holder suffices and a
liar gains only the 2 s. Waiting for all companies was rejected, because one that is down would then stop the others for good. A restart of
a whole company delays its first shared write by a round trip, or by 2 s while another company is down.

**Test:** `TestRolledBackCompaniesSignNothingBeforeADistantOneHasAnswered`,
`TestRestartedCompanySendsNoSignatureUntilItHasRuledOutARollback` and `TestRestartedCompanyFindsItsLostBatchAtOneMember`.
