package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParticipantReportsALagSteadilyUntilItAppliesASlotInTime(t *testing.T) {
	var monitor lagMonitor
	for _, step := range []struct {
		second, appliedSlot, certifiedSlot uint64
		isLagging                          bool
	}{
		{100, 5, 5, false}, {200, 5, 10, false}, {202, 10, 20, false}, {205, 12, 30, false}, {207, 15, 40, true},
		{210, 20, 50, true}, {211, 21, 60, true}, {220, 50, 70, true}, {221, 70, 71, false}, {230, 70, 71, true},
		{231, 71, 71, false},
	} {
		monitor.updateLag(time.Duration(step.second)*time.Second, step.appliedSlot, step.certifiedSlot)
		require.Equal(t, step.isLagging, monitor.isLagging, "second %d", step.second)
	}
}
