# A reused generation went unnoticed if a higher one had been used too

**Found by:** an independent model that tested the fixes of the operator's tools.

**Symptom:** After restores as generations 2 and 3, a third restore as generation 2 reached no other company. Its node
kept acknowledging used positions after it reached them.

**Cause:** A witness kept only the highest claim, and the node looked only for a claim of its own generation.

**Fix:** A witness keeps one claim for each generation, up to 1,000, and answers with that of the claimed generation.
A first fix stopped the node for any higher generation that was restored earlier. A second tester showed that a test
copy, prepared before the company's own restore, then stopped the company for good.

**Test:** `TestNodeStopsIfItReusesAGenerationBelowTheHighestOne`,
`TestOrderOfClaimsDecidesWhichRestoreStops`. Writes before the node reaches a witness remain
open: `TestUsedGenerationTakesNoWriteWhileNoWitnessIsReachable` is expected to fail.
