# A reused generation went unnoticed if a higher one had been used too

**Found by:** an independent model that tested the fixes of the operator's tools.

**Symptom:** After restores as generations 2 and 3, a third restore as generation 2 reached no other company. Its node
kept acknowledging used positions after it reached them.

**Cause:** A witness keeps only the highest claim, and the node looked only for a claim of its own generation.

**Fix:** The node also stops for a higher generation, unless that was restored later: a copy that is started beside the
company must not stop it. The comparison relies on the clocks of the two restores, as it does for equal generations.

**Test:** `TestNodeStopsIfAnEarlierRestoreUsedAHigherGeneration`,
`TestClaimConflictsWithEarlierRestoresOfItsGenerationOrAHigherOne`. Writes before the node reaches a witness remain
open: `TestUsedGenerationTakesNoWriteWhileNoWitnessIsReachable` is expected to fail.
