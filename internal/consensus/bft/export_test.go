package bft

// CountSlots returns the number of slots that the engine holds in memory.
func (e *Engine) CountSlots() int { return len(e.slots) }
