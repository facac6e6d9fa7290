# A contract's output of 64 MiB stopped every node

**Found by** an independent model that read the core.

**Symptom and cause.** The executor limited keys and values, but not an outcome. `chain.Append` panics for an entry above
64 MiB, on each node and at each replay.

**Fix.** A transaction whose payload and outcome come within 1 KiB of that size is rejected with `malformed`.

**Test.** `execution.TestOutputThatNoEntryCanHoldIsARejection`.
