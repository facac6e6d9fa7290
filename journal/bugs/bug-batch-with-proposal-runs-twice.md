# A batch with a proposal ran twice in a rolling upgrade

**Found by:** an independent model that tested the fixes of the clients.

**Symptom:** An upgraded node logged a batch of a remark and a proposal, and was killed. The remark committed twice, and the client
denied the proposal, which had committed. Both clients did so.

**Cause:** A node of the previous release calls the proposal's new field `key_endorsements` invalid. The clients took that as proof
that no node had admitted the batch, and sent the remark under a new id.

**Fix:** A proposal shares no batch with other transactions, and its refusal after an unanswered attempt leaves it pending. The other
checks that name a transaction are the same in both releases, apart from that of linked writes, which was already exempt.

**Test:** `TestRefusalByAnEarlierVersionLeavesAnUnansweredProposalPending`,
`test_refusal_by_an_earlier_version_leaves_an_unanswered_proposal_pending`.
