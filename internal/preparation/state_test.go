package preparation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/custody"
)

func TestOldReportNeedsTheHistoryOnANodeWhoseClockIsBehind(t *testing.T) {
	trueTime := time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)
	report := &custody.Operation{
		Kind: custody.KindHandoff, Event: custody.Event{Time: custody.NewEventTime(trueTime.Add(-time.Hour))},
	}
	for _, lag := range []time.Duration{0, time.Hour, 65 * time.Minute, 2 * time.Hour} {
		require.True(t, mayBeStale(report, advanceTime(trueTime.Add(-lag), trueTime.UnixMilli())), "lag %s", lag)
	}
	require.True(t, mayBeStale(report, advanceTime(trueTime.Add(-2*time.Hour), 0)), "the node's state is behind too")
	report.Event.Time = custody.NewEventTime(trueTime)
	require.False(t, mayBeStale(report, advanceTime(trueTime, trueTime.UnixMilli())))
}
