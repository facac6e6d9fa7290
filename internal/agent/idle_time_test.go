package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/agent/wire"
)

func TestIdleTimeAdvancesOnlyWhileNoBlockIsMissing(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		reader := n.companies[3]
		requireIdleTimeAdvances := func() {
			initial := reader.core.GetStatus()
			n.runFor(time.Second)
			require.Greater(t, reader.core.GetStatus().IdleAt, initial.IdleAt)
			require.Equal(t, initial.AppliedSlot, reader.core.GetStatus().AppliedSlot)
		}
		requireIdleTimeAdvances()

		// Only the proposer knows of the block.
		n.filter = func(_, _ int, message wire.Message) bool { return message.Kind != wire.KindEngine }
		n.companies[1].submit(1)
		require.True(t, n.runUntil(time.Second, func() bool { return reader.core.GetStatus().IdleAt == 0 }))

		n.filter = nil
		n.requireSettled(time.Minute)
		requireIdleTimeAdvances()
	})
}
