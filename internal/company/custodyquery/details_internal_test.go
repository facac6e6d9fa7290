package custodyquery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/custody"
)

func TestWaitForADisclosureEndsAlthoughTheSharedTimeStandsStill(t *testing.T) {
	commitTime := time.Date(2026, 7, 1, 0, 0, 0, 0, time.UTC)
	for _, age := range []time.Duration{0, time.Second, time.Hour} {
		source := &Source{viewStartTime: commitTime.Add(age)}
		source.Clock.Time = commitTime.UnixMilli()
		deadline := source.getDisclosureDeadline(&custody.HistoryEntry{Time: source.Clock.Time})
		require.Equal(t, commitTime.Add(maxDisclosureWait), deadline)
	}
}
