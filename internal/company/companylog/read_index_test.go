package companylog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

func TestReadAfterAWriteInvolvesOnlyTheEagerFollowers(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c, leader, _, bundled := startSteadyCluster(t, engine)
		c.proposeRecord(leader)
		c.settle()
		sequence := leader.core.RequestReadIndex()
		c.settle()
		confirmed, index := leader.core.GetReadIndex()
		require.Equal(t, sequence, confirmed)
		require.Equal(t, leader.core.commitIndex, index)
		for _, node := range bundled {
			require.Less(t, node.core.log.GetLastIndex(), index)
		}
	})
}

func TestSilentEagerFollowerDelaysOnlyOneRead(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c, leader, eager, _ := startSteadyCluster(t, engine)
		eager[0].isPaused = true
		sequence := leader.core.RequestReadIndex()
		isConfirmed := func() bool {
			confirmed, _ := leader.core.GetReadIndex()
			return confirmed == sequence
		}
		c.settle()
		require.False(t, isConfirmed())
		require.Less(t, c.waitUntil("the read is confirmed", isConfirmed), leader.core.options.HeartbeatInterval/4)

		sequence = leader.core.RequestReadIndex()
		c.settle()
		require.True(t, isConfirmed())
	})
}
