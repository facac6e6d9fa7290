package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/test/knownbug"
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

// The voters cannot tell such a proposer from one with a slow clock.
func TestProposerCannotDateABlockBeforeAnAnsweredPoll(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		reader := n.companies[3]
		commitBlock := func(proposerOffset time.Duration) (sharedTime int64) {
			for _, company := range n.companies {
				if company.clockOffset = 0; company.name == reader.core.GetStatus().Proposer {
					company.clockOffset = proposerOffset
				}
			}
			reader.submit(1)
			n.requireSettled(time.Minute)
			return reader.progress.SharedTime
		}
		completionTime := commitBlock(0)
		n.runFor(2 * time.Second)
		pollTime := wallEpoch.Add(reader.core.GetStatus().IdleAt).UnixMilli()
		require.Greater(t, pollTime, completionTime)

		commitTime := commitBlock(-8 * time.Second)
		require.GreaterOrEqual(t, commitTime, completionTime)
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.GreaterOrEqual(t, commitTime, pollTime) })
	})
}
