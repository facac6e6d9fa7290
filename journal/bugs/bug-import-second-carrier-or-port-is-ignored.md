# A second `NAD+CA` or port was ignored

Found by an independent model that tested the clients. A load with two carriers or two ports of loading committed with the first.

**Cause.** Only the preferred segments were checked for contradictions.

**Fix.** The fallbacks are checked if the move uses them. A load can still list several ports of discharge.

**Tests.** `TestContradictingFallbackIsInvalidOnlyIfItIsUsed`.
