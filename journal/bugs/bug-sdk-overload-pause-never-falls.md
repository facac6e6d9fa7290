# The SDK's pause after an overload never fell

**Found by:** an independent model that tested the connectors, by reading the code.

**Symptom:** After one overload, each later refusal paused its lane for up to a second.

**Cause:** Nothing recorded that a call had succeeded.

**Fix:** Each successful reply does.

**Test:** `TestOverloadPauseFallsAfterASuccess`.
