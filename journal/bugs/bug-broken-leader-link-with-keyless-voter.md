# A broken link between two leaders halted shared writes while a voter lacked its signing key

**Found by** reading the fix for a silent voter.

**Symptom.** No shared write committed for 60 s, and neither leader handed over.

**Cause.** That voter sends heartbeats, so it counted towards the quorum.

**Fix.** A voter that reports a missing key counts like an unreachable one. A false report achieves no more than silence.

**Test.** `e2e.TestLeaderWithoutALinkIsReplacedWhileAnotherVoterLacksItsSigningKey`.
