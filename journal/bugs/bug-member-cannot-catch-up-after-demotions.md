# A participant never caught up after all voters of its epoch were demoted

**Found by** an independent model that tested the ordering between companies.

**How it showed.** It stayed in its epoch and called all four voters unreachable, although they ran as participants.

**Cause.** Only a present voter accepted participants.

**Fix.** A company that has ever voted accepts them. It has no signer, so it attaches nothing.

**Tests.** `operations.TestDemotedVoterServesTheEpochsInWhichItVoted`.
