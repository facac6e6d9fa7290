# A removed voter that had been a participant never learned of its removal

**Found by** an independent model that tested the ordering between companies.

**How it showed.** Its status called all voters unreachable for good.

**Cause.** `IsParticipant` held for a promoted row whose company was not in the configuration. That was meant for the slot of the promotion, but also
matched after a removal. The row has no CA, so the voters refused the dialer.

**Fix.** A promoted row never makes a participant. The agent keeps that role only until the promotion's epoch starts.

**Tests.** `operations.TestRemovedVoterThatWasAParticipantKnowsThatItIsNoMember`.
