package leadership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/agent"
)

func TestOrderingIsStalledAfterMoreFailedProposersThanFaults(t *testing.T) {
	var progress orderingProgress
	runner := &agent.Runner{}
	for index, next := range []struct {
		appliedSlot, viewChangeCount uint64
		unreachableCount             int
		isStalled                    bool
	}{
		{7, 5, 0, false}, {7, 6, 0, false}, {7, 7, 1, true},
		{8, 7, 0, false}, {8, 9, 2, false}, {8, 10, 0, false}, {8, 11, 0, true},
	} {
		status := agent.Status{AppliedSlot: next.appliedSlot, ViewChangeCount: next.viewChangeCount}
		for member := range 4 {
			status.Companies = append(status.Companies, agent.CompanyStatus{IsReachable: member >= next.unreachableCount})
		}
		require.False(t, progress.isStalled(runner, status, 1), "status %d without a refused block", index)
		status.HasRefusedFutureBlock = true
		require.Equal(t, next.isStalled, progress.isStalled(runner, status, 1), "status %d", index)
	}
}
