package preparation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/custody"
)

func TestOnlyARepeatedLiveReportNeedsTheHistory(t *testing.T) {
	var reports recentReports
	now := time.Unix(1_800_000_000, 5e8)
	needsHistory := func(requestID, receiver string) bool {
		event := custody.Event{Time: custody.NewEventTime(now.Truncate(time.Second)), Seals: []string{"S1"}}
		items := []item{{operation: custody.Operation{Kind: custody.KindHandoff, Company: receiver, Event: event}}}
		reports.markRepetitions(requestID, items, now)
		return mayBeStale(&items[0], now)
	}
	require.False(t, needsHistory("first", "port1"))
	require.False(t, needsHistory("first", "port1"))
	require.False(t, needsHistory("second", "port2"))
	require.True(t, needsHistory("third", "port1"))
	require.True(t, needsHistory("third", "port1"))
	now = now.Add(time.Duration(recentSecondCount) * time.Second)
	require.False(t, needsHistory("fourth", "port1"))
}
