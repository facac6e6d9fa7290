package generation

import (
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
)

// A superseded restore may never reach the epoch that names its successor, because the members refuse its links. Only
// its leader has links, and so reports the refusals to the other nodes.

// LinkCounts describes the node's links to the other voting members.
type LinkCounts struct {
	ConnectionCount int
	// RefusalCount is the number of members that refuse this node because another restore has the approved signing key.
	RefusalCount int
}

// CheckLinks precedes each Step, and reports whether to send the result of GetMinimumEpoch to the company's other
// nodes. An outage or a change of leader does not end a refusal: that takes a later epoch, or links to a quorum.
func (c *Core) CheckLinks(now time.Time, progress *replica.Progress, links LinkCounts) (isReportDue bool) {
	current, minimumEpoch := progress.Keyring.Config, uint64(0)
	if links.RefusalCount > current.FaultCount && progress.Restore.IsApprovedIn(current.Epoch) {
		minimumEpoch = current.Epoch + 1
	} else if links.ConnectionCount+1 < current.GetQuorum() {
		return false
	}
	if c.minimumEpoch.Swap(minimumEpoch) == minimumEpoch && now.Sub(c.reportTime).Abs() < retryInterval {
		return false
	}
	c.reportTime = now
	return true
}

// GetMinimumEpoch returns 1 more than the epoch in which the members refuse the company's restore, or 0.
func (c *Core) GetMinimumEpoch() uint64 { return c.minimumEpoch.Load() }

// SetMinimumEpoch takes another node's result of GetMinimumEpoch.
func (c *Core) SetMinimumEpoch(epoch uint64) { c.minimumEpoch.Store(epoch) }

func (c *Core) isRefused(progress *replica.Progress) bool {
	return progress.Keyring.Config.Epoch < c.GetMinimumEpoch()
}
