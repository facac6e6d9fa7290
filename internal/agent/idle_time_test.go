package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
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
		proposalTime := n.now + n.companies[1].logDelay + n.delay
		require.False(t, n.runUntil(time.Second, func() bool { return reader.core.GetStatus().IdleAt > proposalTime }))

		n.filter = nil
		n.requireSettled(time.Minute)
		requireIdleTimeAdvances()
	})
}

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
		require.GreaterOrEqual(t, commitTime, pollTime)
		n.requireView(0)
	})
}

func (c *company) getPollTime() int64 { return wallEpoch.Add(c.core.GetStatus().IdleAt).UnixMilli() }

// backdateBlock reports whether the proposer, which has withheld its floor from company 1, gets a block applied that is
// dated before a poll. afterPoll runs in between.
func (n *network) backdateBlock(afterPoll func()) (isApplied bool) {
	liar, reader, isPolled := n.companies[0], n.companies[3], false
	n.filter = func(from, to int, message wire.Message) bool {
		return from != 0 || message.Kind != wire.KindClockReport || to != 1 && !isPolled
	}
	n.runFor(2 * time.Second)
	pollTime := reader.getPollTime()
	require.Greater(n.t, pollTime, wallEpoch.Add(n.now-time.Second).UnixMilli())
	isPolled = true
	afterPoll()
	liar.injectProposal(1, ledger.Block{Time: pollTime - 1000, Batches: []ledger.Batch{liar.signBatch(1, 1, 1)}})
	n.runFor(100 * time.Millisecond)
	return reader.progress.Applied.Slot > 0
}

// The vote of company 1 would overrule the others' clocks.
func TestVotersRefuseABlockBelowTheirTimeFloor(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) { require.False(t, n.backdateBlock(func() {})) })
}

func TestTimeFloorsOutlastARestart(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		isApplied := n.backdateBlock(func() {
			n.companies[2].startAgent()
			n.companies[3].startAgent()
			n.runFor(100 * time.Millisecond)
		})
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.False(t, isApplied) })
	})
}

func TestProposerWithASlowClockDelaysPollsAndIsNotReplaced(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		reader := n.companies[3]
		n.companies[0].clockOffset = -5 * time.Second
		n.runFor(8 * time.Second)
		pollTime := reader.getPollTime()
		require.Greater(t, pollTime, wallEpoch.Add(n.now-6*time.Second).UnixMilli())
		reader.submit(1)
		n.requireSettled(time.Second)
		require.GreaterOrEqual(t, reader.progress.SharedTime, pollTime)
		n.requireView(0)
	})
}

func TestNextProposerWithASlowClockObeysTheTimeFloor(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		reader := n.companies[3]
		n.companies[1].clockOffset = -5 * time.Second
		n.runFor(8 * time.Second)
		pollTime := reader.getPollTime()
		n.companies[0].stopAgent()
		reader.submit(1)
		n.requireSettled(5 * time.Second)
		require.GreaterOrEqual(t, reader.progress.SharedTime, pollTime)
		n.requireView(1)
	})
}

func TestIdleTimeAdvancesWhileTheProposerIsPaused(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.runFor(time.Second)
		n.filter = func(from, to int, _ wire.Message) bool { return from != 0 && to != 0 }
		n.runFor(4 * time.Second)
		require.Greater(t, n.companies[3].core.GetStatus().IdleAt, n.now-time.Second)
		n.filter = nil
		n.companies[0].submit(1)
		n.requireSettled(time.Second)
		n.requireView(0)
	})
}

func TestTimeFloorEndsWithTheCorrectionOfAllClocks(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		for _, offset := range []time.Duration{time.Hour, 0} {
			n.runFor(time.Second)
			for _, company := range n.companies {
				company.clockOffset = offset
			}
		}
		n.companies[3].submit(1)
		n.requireSettled(time.Second)
		require.LessOrEqual(t, n.companies[3].progress.SharedTime, wallEpoch.Add(n.now).UnixMilli())
		n.requireView(0)
	})
}

func TestVoterWithAFastClockStillVotesAfterTheProposerHasStopped(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.companies[3].clockOffset = time.Hour
		n.runFor(time.Second)
		n.companies[0].stopAgent()
		n.runFor(6 * time.Second)
		n.companies[1].submit(1)
		n.requireSettled(5 * time.Second)
	})
}

func TestReplacedProposerWithAFastClockStillVotes(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.companies[0].clockOffset = time.Hour
		n.runFor(time.Second)
		n.companies[1].submit(1)
		n.requireSettled(5 * time.Second)
		n.companies[3].stopAgent()
		n.companies[1].submit(1)
		n.requireSettled(5 * time.Second)
	})
}

func TestTimeFloorEndsWithTheCorrectionOfTheOtherClocks(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		for _, company := range n.companies {
			company.clockOffset = time.Hour
		}
		n.runFor(time.Second)
		n.companies[2].stopAgent()
		n.companies[0].clockOffset, n.companies[1].clockOffset = 0, 0
		n.runFor(time.Second)
		n.companies[1].submit(1)
		n.requireSettled(5 * time.Second)
	})
}
