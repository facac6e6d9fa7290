# Nodes that were bootstrapped from a snapshot and started in turn never elected a leader

**Found by** an independent model that followed the runbooks.

**Symptom and cause.** A running node told every bootstrap from a snapshot that its company was founded, even before any election. The later nodes
therefore created no log.

**Fix.** The node answers that it is new while its term is the one at which such a bootstrap starts. A node with any other log, or with none, answers
as before.

**Test.** `operations.TestNodesThatAreBootstrappedFromASnapshotAndStartedInTurnElectALeader`.
