package execution

// RecordExternalTransaction reports that the slot has a custody transaction which did not pass through Execute.
func (e *Executor) RecordExternalTransaction() { e.slot.HasOtherTransactions = true }

// HasEmptyBatch reports whether the current slot has a batch without transactions, which asks for a Point.
func (e *Executor) HasEmptyBatch() bool { return e.slot.HasEmptyBatch }
