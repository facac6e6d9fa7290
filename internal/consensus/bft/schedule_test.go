package bft_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consensus/global/globaltest"
	"github.com/nerova-freight/ledger/consensus/global/pbft"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/consensus/bft"
)

// requireDecision requires that the honest nodes share an active view that decides a block, and returns its status.
func requireDecision(t *testing.T, c *globaltest.Cluster) global.Status {
	t.Helper()
	c.DeliverAll(nil)
	expected := c.Nodes[len(c.Nodes)-1].Engine.GetStatus()
	c.Nodes[expected.Proposer].Propose()
	c.DeliverAll(nil)
	for _, node := range c.Nodes {
		if !node.IsFaulty {
			require.Equal(t, expected.View, node.Engine.GetStatus().View)
			require.Equal(t, expected.HighestSlot+1, node.AppliedSlot)
		}
	}
	return expected
}

func TestTenAdjacentMembersDoNotGetTenConsecutiveTurns(t *testing.T) {
	t.Parallel()
	c := globaltest.NewCluster(t, pbft.Factory, globaltest.Options{MemberCount: 31, FaultCount: 10})
	var proposers []int
	for range 2 * len(c.Nodes) {
		proposers = append(proposers, c.Nodes[0].Engine.GetStatus().Proposer)
		c.ComplainAll()
		c.DeliverAll(func(packet globaltest.Packet) bool { return hasType[bft.Complaint](packet.Data) })
	}
	for turn := range c.Nodes {
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(proposers[turn:][:31]))), 31, "each member has a turn")
		require.Greater(t, slices.Max(proposers[turn:][:10])-slices.Min(proposers[turn:][:10]), 9)
	}
}

func TestFixedGroupRarelyHasManyConsecutiveTurns(t *testing.T) {
	keyring := consortiumtest.New("pbft", 31, 10).Keyring
	const epochCount = 1000
	runLengthSum := 0
	for epoch := range uint64(epochCount) {
		keyring.Config.Epoch = epoch
		schedule, runLength := bft.NewSchedule(keyring), 0
		for view := uint64(0); view%31 < 10; view = schedule.GetNextView(view) {
			require.Equal(t, view, schedule.GetPreviousView(schedule.GetNextView(view)))
			runLength++
		}
		require.Less(t, runLength, 10)
		runLengthSum += runLength
	}
	require.InDelta(t, 31.0/22, float64(runLengthSum)/epochCount, 0.1)
}

func TestFaultyMembersCannotSelectAnOmittedView(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, factory global.Factory) {
		c := globaltest.NewCluster(t, factory, globaltest.Options{MemberCount: 14, FaultCount: 3, FaultyMembers: []int{0}})
		expected, observer := bft.NewSchedule(c.Keyring).GetNextView(0), c.Nodes[13].Engine
		for member := range 11 {
			complaint := bft.Complaint{NextView: expected}
			if member < 3 {
				complaint.NextView--
			}
			require.NoError(t, observer.Receive(member, complaint.Encode()))
			require.Zero(t, observer.GetStatus().View)
		}
		c.ComplainAll()
		require.Equal(t, expected, requireDecision(t, c).View)
	})
}

func TestStateOfAnOmittedViewIsRestoredAtEachStepOfItsViewChange(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, factory global.Factory) {
		for deliveredCount := 0; deliveredCount < 280; deliveredCount += 40 {
			hasSchedule, switchable := false, factory
			switchable.New = func(config global.Config) (global.Engine, error) {
				engine, err := factory.New(config)
				if !hasSchedule {
					engine.(*bft.Engine).RemoveSchedule()
				}
				return engine, err
			}
			c := globaltest.NewCluster(t, switchable, globaltest.Options{MemberCount: 14, FaultCount: 3})
			c.ComplainAll()
			require.Equal(t, uint64(1), requireDecision(t, c).View)
			for _, node := range c.Nodes[:4] {
				node.Complain()
			}
			remainingCount := deliveredCount
			c.DeliverAll(func(globaltest.Packet) bool { remainingCount--; return remainingCount >= 0 })
			hasSchedule = true
			for _, node := range c.Nodes {
				node.Restart()
			}
			require.Equal(t, bft.NewSchedule(c.Keyring).GetNextView(0), requireDecision(t, c).View)
		}
	})
}
