package intake

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/company/admission"
)

// debtPollInterval is how often held requests are considered again.
const debtPollInterval = 50 * time.Millisecond

// debtGate keeps ordinary shared requests out of the log while their batch would wait long for a quota. A company's
// batches are ordered in sequence, so its governance would wait behind that batch. Each node refuses such requests
// too, but only the leader knows all that are admitted.
type debtGate struct {
	// isEnabled is set by the first SetExcessDebt.
	isEnabled bool
	heldUntil time.Time
	// isApplyingBatch holds from HandleApplied until FinishApply for an entry with ordinary shared requests.
	isApplyingBatch bool
}

// HasOrdinaryRequests reports whether the driver should call SetExcessDebt before TakeProposal.
func (c *Core) HasOrdinaryRequests() bool { return len(c.shared.records) > 0 }

// SetExcessDebt reports by how much the quota debt of the applied entries exceeds its limit. A driver that calls it
// must call FinishApply too.
func (c *Core) SetExcessDebt(now time.Time, excess time.Duration) {
	c.gate.isEnabled, c.gate.heldUntil = true, time.Time{}
	if excess > 0 {
		c.gate.heldUntil = now.Add(debtPollInterval)
	}
	if excess > admission.HeldQuotaDebt.GetDuration() {
		c.shared = queue{} // A node sends them again while their clients wait.
	}
}

// FinishApply reports that the debt includes the entry of the last HandleApplied.
func (c *Core) FinishApply() { c.gate.isApplyingBatch, c.applyingCost = false, 0 }

// isDebtUnknown reports whether earlier ordinary requests are on their way through the log.
func (c *Core) isDebtUnknown() bool {
	return c.gate.isEnabled && (c.gate.isApplyingBatch ||
		slices.ContainsFunc(c.inFlight, func(entry proposedEntry) bool { return entry.hasOrdinaryBatch }))
}

func (c *Core) isOrdinaryReady() bool { return c.HasOrdinaryRequests() && !c.isDebtUnknown() }

// AddRetries is AddRequest for shared requests that the log holds already. They add no debt, and are never held.
func (c *Core) AddRetries(messageID uint64, records []byte) {
	if c.isLeader {
		c.control.addWithinLimit(messageID, records)
	}
}
