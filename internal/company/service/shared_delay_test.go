package service

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

func TestSharedDelayCountsUnpreparedRequestsAndRefusesNoEmptyBatch(t *testing.T) {
	const largeBytes = 3 << 20
	s, now := New(Options{}), time.Now()
	s.core.progress = &replica.Progress{Company: "company0", Keyring: consortiumtest.New("pbft", 4, 1).Keyring}
	backlog := &s.core.backlogs[contract.Shared]
	backlog.LastApplyTime = now
	require.NoError(t, s.CheckSharedDelay(largeBytes), "no write is late")

	backlog.MeasureDelay(now, 2*time.Second, checkInterval)
	require.NoError(t, s.CheckSharedDelay(1000), "a long round trip alone is no overload")
	require.ErrorIs(t, s.CheckSharedDelay(largeBytes), ErrOverloaded)
	require.NoError(t, s.core.chargeCall(now, &Call{scope: contract.Shared, record: make([]byte, largeBytes)}))
	require.ErrorIs(t, s.core.chargeCall(now, &Call{scope: contract.Shared}), ErrOverloaded)
	require.NoError(t, s.core.chargeCall(now, &Call{scope: contract.Shared, isAnchorOnly: true}))

	backlog.MeasureDelay(now.Add(time.Minute), time.Minute, checkInterval)
	require.NoError(t, s.CheckSharedDelay(largeBytes), "an outage is no overload")
}
