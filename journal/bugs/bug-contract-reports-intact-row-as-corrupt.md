# A contract that misread its own row lost the ledger

**Found by.** Our own review of the repair.

**Symptom.** A custom contract called `FailOnCorruptState` for an intact row. Every node discarded its ledger, and corrected code
did not bring it back.

**Cause.** The report counted as damage of that one node.

**Fix.** For a private contract, the next process [takes the ledger back](bug-transient-read-error-stops-company.md). For a shared
one, the node starts its parts again with the shared lane paused before the slot, so private writes go on. It repairs itself only
once another node of its company has executed that slot.

The report is deliberately not stored, because the next process may have corrected code. If it has the same code, it applies the
same entry, and discards the ledger again before it serves.

**Test.** `TestRestartWithTheSameContractDiscardsTheReportedStateAgain`,
`TestSharedContractThatMisreadsItsRowPausesOnlyTheSharedLane`,
`TestCorrectedPrivateContractContinuesWithTheDiscardedLedger`.
