package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/replica"
)

func TestActiveListOutlastsAbandonedOnesUntilItIsIdle(t *testing.T) {
	var views listViews
	now := time.Now()
	id := views.addView(now, &replica.View{})
	for range 1000 {
		views.releaseView(now, views.acquireView(id), true)
		for range 50 {
			views.addView(now, &replica.View{})
		}
		now = now.Add(time.Second)
		views.removeExpired(now)
		require.LessOrEqual(t, len(views.byID), maxViewCount)
	}
	views.removeExpired(now.Add(viewIdleTimeout))
	require.Empty(t, views.byID)
}

func TestSlowListsEvictOnlyOldListsThatPinTooMuch(t *testing.T) {
	for pinnedBytes, expectedCount := range map[int]int{
		viewOverheadBytes: 100, maxPinnedBytes / 4: maxViewPeriodCount + int(viewIdleTimeout/viewPeriod),
	} {
		var views listViews
		now := time.Now()
		for range 100 {
			id := views.addView(now, &replica.View{})
			views.byID[id].pinnedBytes = pinnedBytes
			now = now.Add(viewPeriod)
			views.removeExpired(now)
			require.Contains(t, views.byID, id)
			for slowID := range views.byID {
				views.releaseView(now, views.acquireView(slowID), true)
			}
		}
		require.Len(t, views.byID, expectedCount)
	}
}
