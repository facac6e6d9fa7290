# A filter by action omitted a manual disclosure

**Found by** an independent model that tested the fixes of feeds and sinks.

**Symptom.** Under `--action held,released`, a copy never got the reason of a hold that the holder had disclosed to its company.

**Cause.** `ListChanges` examined only automatic disclosures.

**Fix.** Every action selects the upserts that a manual disclosure makes to entries of that action. A second tester found that `corrected` still missed them,
and the keys that another reader sends for a removed company; it now selects those of every corrected event.

**Tests.** `TestActionSelectsTheManualDisclosureOfItsEntries`.
