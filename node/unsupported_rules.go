package node

import (
	"errors"

	"github.com/nerova-freight/ledger/internal/contract/execution"
)

// rulesGuard pauses the shared lane before a slot that starts unsupported rules. Only the slot's execution shows that,
// so Run starts the node's parts again, and the guard outlives them.
type rulesGuard struct {
	// currentSlot is the last slot that the shared lane has begun.
	currentSlot, unsupportedSlot uint64
	cause                        error
}

func (g *rulesGuard) beginSlot(slot uint64) error {
	if slot == g.unsupportedSlot {
		return g.cause
	}
	g.currentSlot = slot
	return nil
}

// recordFailure takes the error that has stopped the node's parts. It reports whether they can start again.
func (g *rulesGuard) recordFailure(err error) bool {
	cause, found := errors.AsType[execution.UnsupportedRulesError](err)
	if !found || g.unsupportedSlot == g.currentSlot {
		return false
	}
	g.unsupportedSlot, g.cause = g.currentSlot, cause
	return true
}
