package agent

import (
	"time"

	"github.com/nerova-freight/ledger/consortium"
)

// viewScopeLifetime is how long a voter's wire.KindViewScope counts. It exceeds the time between its heartbeats.
const viewScopeLifetime = 20 * time.Second

// describeViewScope returns why a company with consortium.ScopeView makes no progress, or "" for any other company.
// One that was admitted with that scope gets no entry, so only the voters can tell it.
func (e *epoch) describeViewScope() string {
	reportCount := 0
	for _, voter := range e.group.others {
		if e.now < voter.viewScopeUntil {
			reportCount++
		}
	}
	if e.group.self < 0 && reportCount > e.config.FaultCount || e.participant != nil && e.participant.row.IsViewMember() {
		return consortium.NewViewScopeError(e.options.Company).Error()
	}
	return ""
}
