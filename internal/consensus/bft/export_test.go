package bft

// CountSlots returns the number of slots that the engine holds in memory.
func (e *Engine) CountSlots() int { return len(e.slots) }

// RemoveSchedule makes the engine enter every view, as the engine that stored an older state did.
func (e *Engine) RemoveSchedule() { e.schedule = Schedule{} }
