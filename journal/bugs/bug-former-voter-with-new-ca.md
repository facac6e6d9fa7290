# A former voter with a new CA never connected again

**Found by** two independent models, which tested the core and the operator's tools.

**Symptom.** A demoted or removed voter replaced its CA, and the others approved that. If it had been down since before the change of its role, or restored a
backup from that time, every voter refused its certificate.

**Cause.** Its own ledger called it a voter, so it dialed the voters' link. That trusted only the CAs of its last epoch as a voter.

**Fix.** That of [the retired CA](bug-retired-ca-of-demoted-voter.md): the link uses the CAs of the participant row.

**Test.** `operations.TestFormerVoterCatchesUpWithTheAuthorityOfItsParticipantRow`.
