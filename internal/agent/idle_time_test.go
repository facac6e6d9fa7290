package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// startPolling repeats RequestIdleTime on the company at index, as a node does while a read waits.
func (n *network) startPolling(index int) *company {
	reader := n.companies[index]
	reader.callCore(func(core *agent.Core) { core.RequestIdleTime(n.now) })
	n.schedule(500*time.Millisecond, func() { n.startPolling(index) })
	return reader
}

func TestIdleTimeAdvancesOnlyWhileNoBlockIsMissing(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		reader := n.startPolling(3)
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
		reader := n.startPolling(3)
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
	liar, reader, isPolled := n.companies[0], n.startPolling(3), false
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
		require.False(t, isApplied)
	})
}

func TestOnlyAPollMakesTheVotersStoreTheirTimeFloors(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.runFor(time.Second)
		recordCount := 0
		n.companies[1].dropRecord = func([]byte) bool {
			recordCount++
			return false
		}
		n.runFor(5 * time.Second)
		require.Zero(t, recordCount)
		n.companies[3].callCore(func(core *agent.Core) { core.RequestIdleTime(n.now) })
		n.runFor(5 * time.Second)
		require.Positive(t, recordCount)
		recordCount = 0
		n.runFor(5 * time.Second)
		require.Zero(t, recordCount)
	})
}

// Company 1 votes in time, and is then cut off. Its vote would overrule the others' clocks.
func TestProposerThatWithholdsItsFloorCannotCompleteAnOldBlockAfterAPoll(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		liar, reader := n.companies[0], n.startPolling(3)
		isHidden := true
		n.filter = func(from, to int, message wire.Message) bool {
			if from == 0 {
				return message.Kind != wire.KindClockReport && (!isHidden || to == 1 || isLinkMessage(message))
			}
			return !isHidden || from != 1 || to == 0 && isLinkMessage(message)
		}
		n.runFor(time.Second)
		block := ledger.Block{Time: wallEpoch.Add(n.now).UnixMilli(), Batches: []ledger.Batch{liar.signBatch(1, 1, 1)}}
		liar.injectProposal(1, block)
		n.runFor(agent.ClockTolerance + 2*time.Second)
		require.Greater(t, reader.getPollTime(), block.Time)
		isHidden = false
		liar.injectProposal(1, block)
		n.runFor(5 * time.Second)
		knownbug.ExpectFailureIf(t, n.Config.GlobalEngine == consortium.EngineFastBFT, func(t require.TestingT) {
			require.NotEqual(t, block.Time, reader.progress.SharedTime)
		})
	})
}

func isLinkMessage(message wire.Message) bool {
	return message.Kind == wire.KindHeartbeat || message.Kind == wire.KindEcho
}

// Two voters are cut off during the poll. The proposer's claim and theirs then select its block in the view change.
func TestViewChangeSelectsNoBlockThatIsDatedBeforeAnAnsweredPoll(t *testing.T) {
	runOnEngines(t, 9, func(t *testing.T, n *network) {
		liar, reader := n.companies[0], n.startPolling(8)
		n.filter = func(from, to int, _ wire.Message) bool { return from != 1 && from != 2 && to != 1 && to != 2 }
		n.runFor(3 * time.Second)
		pollTime := reader.getPollTime()
		require.Greater(t, pollTime, wallEpoch.Add(n.now-time.Second).UnixMilli())
		n.filter = func(from, _ int, message wire.Message) bool {
			isDelayed := (from == 3 || from == 4) && message.Kind == wire.KindEngine
			return message.Kind != wire.KindClockReport && !isDelayed
		}
		liar.clockOffset, liar.isFaulty = -5*time.Second, true
		liar.forgetTimeFloors()
		reader.submit(1)
		require.True(t, n.runUntil(time.Minute, func() bool { return reader.progress.Applied.Slot > 0 }))
		knownbug.ExpectFailureIf(t, n.Config.GlobalEngine == consortium.EngineFastBFT, func(t require.TestingT) {
			require.GreaterOrEqual(t, reader.readSharedEntries()[1].Time, pollTime)
		})
	})
}

// forgetTimeFloors makes the company's agent discard its own floor, and those that the others have reported.
func (c *company) forgetTimeFloors() {
	offset := c.clockOffset
	c.clockOffset = -time.Hour
	c.runFor(time.Second)
	c.clockOffset = offset
	c.updateConnections()
}

func TestIdleTimeAdvancesWhileABatchWaitsForItsQuota(t *testing.T) {
	runWithConfig(t, 4, func(config *consortium.Config) { config.Limits.Quota = 100 }, func(t *testing.T, n *network) {
		origin := n.companies[2]
		origin.submitPayloads(origin.makeHandoffs(1000)...)
		n.requireSettled(time.Second)
		origin.submit(1)
		n.runFor(3 * time.Second)
		pollAt, reader := n.now, n.startPolling(3)
		n.runFor(time.Second)
		require.NotEmpty(t, origin.pending)
		require.Greater(t, reader.core.GetStatus().IdleAt, pollAt)
		pollTime := reader.getPollTime()
		n.requireSettled(time.Minute)
		require.GreaterOrEqual(t, reader.progress.SharedTime, pollTime)
		n.requireView(0)
	})
}

func TestIdleTimeFollowsTheMedianClock(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			runOnEngines(t, 4, func(t *testing.T, n *network) {
				reader := n.startPolling(3)
				reader.clockOffset = offset
				n.runFor(2 * time.Second)
				status := reader.core.GetStatus()
				require.WithinDuration(t, wallEpoch, status.ClockOrigin, 10*time.Millisecond)
				require.Greater(t, status.IdleAt, n.now-time.Second)
				reader.submit(1)
				n.requireSettled(time.Second)
				require.GreaterOrEqual(t, reader.progress.SharedTime, wallEpoch.Add(status.IdleAt).UnixMilli())
			})
		})
	}
}

func TestBusyVotersReportTheirClocksOnlyForAPoll(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		for _, company := range n.companies {
			company.logDelay = 10 * time.Millisecond
		}
		reader := n.companies[3]
		n.runLoad(2*time.Second, 2*time.Millisecond, 1)
		pollAt := n.now
		n.runLoad(time.Second, 2*time.Millisecond, 1)
		require.Less(t, reader.core.GetStatus().ClockCheckedAt, pollAt)
		pollAt = n.now
		n.startPolling(3)
		n.runLoad(time.Second, 2*time.Millisecond, 1)
		require.Greater(t, reader.core.GetStatus().ClockCheckedAt, pollAt)

		n.stopAgents(0, 2)
		pollAt = n.now
		n.runFor(3 * time.Second)
		require.Less(t, reader.core.GetStatus().ClockCheckedAt, pollAt)
	})
}

func TestProposerWithASlowClockDelaysPollsAndIsNotReplaced(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		reader := n.startPolling(3)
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
		reader := n.startPolling(3)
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
		n.startPolling(3)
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

// Only company 1 votes, because it lacks the proposer's floor. An announcement to that company has the same effect.
func TestProposerThatOpensASlotAtOneVoterCannotStopPolls(t *testing.T) {
	for name, isProposerDown := range map[string]bool{"proposer down": true, "heartbeats withheld": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newVoterNetwork(t, 4, oneContinent)
			liar := n.companies[0]
			n.filter = func(from, to int, message wire.Message) bool {
				return from != 0 || to != 1 || message.Kind != wire.KindClockReport
			}
			n.runFor(3 * time.Second)
			liar.injectProposal(1, ledger.Block{Time: wallEpoch.Add(n.now - 2*time.Second).UnixMilli()})
			n.runFor(100 * time.Millisecond)
			n.filter = func(from, _ int, message wire.Message) bool {
				return from != 0 || message.Kind != wire.KindHeartbeat
			}
			if isProposerDown {
				liar.stopAgent()
			}
			pollAt, reader := n.now, n.startPolling(3)
			n.runFor(2 * agent.ClockTolerance)
			require.Zero(t, reader.progress.Applied.Slot)
			knownbug.ExpectFailureIf(t, !isProposerDown, func(t require.TestingT) {
				require.Greater(t, reader.core.GetStatus().IdleAt, pollAt)
			})
		})
	}
}
