# A rejected correction had unnamed readers under rule version 2

**Found by** an independent model that tested the custody fixes.

**Symptom.** The other party read a `decline_correction` that was `no_correction`, and the `stale_event` correction of a public
movement was in plain text.

**Cause.** A correction takes no condition under rule version 2, so the node removed its readers for only two permanent codes.

**Fix.** It removes them for every code that does so for other operations.

**Cost.** If a transfer overtakes a stale correction, that commits for its named readers alone. Details that miss a reader in a race
are a listed fault of rule version 2, and can be sent again, whereas a leak is final.

**Test.** `TestRejectedOperationReachesOnlyTheCompaniesThatItNames`.
