# A filter by action omitted a manual disclosure

**Found by** an independent model that tested the fixes of feeds and sinks.

**Symptom.** Under `--action held,released`, a copy never got the reason of a hold that the holder had disclosed to its company.

**Cause.** `ListChanges` examined only automatic disclosures.

**Fix.** Every action selects the upserts that a manual disclosure makes to entries of that action.

**Tests.** `TestActionSelectsTheManualDisclosureOfItsEntries`.
