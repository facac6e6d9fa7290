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
