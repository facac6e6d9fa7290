# A repeated row with a misspelled receiver held a load's cancellation

Found by an independent model that tested the importer's second fixes. The rejected row became a `conflict`, and the cancellation proposed no reversal.

**Cause.** Each rejected handoff row that a request repeated joined the load of its time, even if it could not commit.

**Fix.** A rejected row whose receiver is no active member joins no load. One that names another member is still a conflict for the operator.

**Tests.** `TestRepeatedFileChangesNoOtherMove`.
