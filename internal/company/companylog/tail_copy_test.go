package companylog

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/consensus/local/paxos"
	"github.com/nerova-freight/ledger/consensus/local/raft"
)

// lostTailScenario has three records that a read replica and two voters have synced. The voter lagging, which is the
// first member, lacks them.
type lostTailScenario struct {
	*cluster
	lagging, replica *testNode
	damaged          []*testNode
	entries          []local.Entry
	syncCounts       []uint64
}

func startLostTailScenario(t *testing.T, engine local.Factory) *lostTailScenario {
	c := startClusterWithOneSegment(t, engine, 3)
	s := &lostTailScenario{cluster: c, lagging: c.nodes[0], damaged: c.nodes[1:3:3], replica: c.addReadReplica()}
	require.NoError(t, c.applyChange(s.damaged[0], Change{ChangeTransferLeadership, Member{Name: s.damaged[0].name}}))
	c.runFor(time.Second)
	for _, node := range c.nodes {
		node.isFlushDisabled = true
	}
	for _, node := range s.damaged {
		s.syncCounts = append(s.syncCounts, node.core.log.GetSyncCount())
	}
	c.partition(s.lagging)
	c.commitRecords(3)
	c.runFor(time.Second)
	end := s.replica.core.log.GetLastIndex() + 1
	var err error
	s.entries, err = engineHost{s.replica.core}.ReadEntries(end-3, end, math.MaxInt)
	require.NoError(t, err)
	return s
}

// storeEntries writes entries to the log of node, as if a leader of term had sent only those.
func (s *lostTailScenario) storeEntries(node *testNode, term uint64, entries []local.Entry) {
	require.True(s.t, node.core.beginStep())
	entries = slices.Clone(entries)
	for index := range entries {
		entries[index].Term = term
	}
	engineHost{node.core}.Append(entries)
	node.core.restartEngine()
	node.core.finishStep()
	s.settle()
}

// changeLeader commits two more records in a new term, while the replica is down.
func (s *lostTailScenario) changeLeader() (term uint64) {
	s.replica.cutPower()
	require.NoError(s.t, s.applyChange(s.damaged[1], Change{ChangeTransferLeadership, Member{Name: s.damaged[1].name}}))
	s.commitRecords(2)
	s.replica.start()
	return s.damaged[1].core.saved.Term
}

// damageVoters restarts all nodes, and expects the three records afterwards.
func (s *lostTailScenario) damageVoters() {
	keptCount := s.entries[2].Index
	s.heal()
	s.committed, s.packets = s.committed[:keptCount:keptCount], nil
	for _, node := range s.nodes {
		node.cutPower()
	}
	for index, node := range s.damaged {
		node.zeroFramesAfter(s.syncCounts[index])
	}
	for _, node := range s.nodes {
		node.start()
	}
}

func (s *lostTailScenario) vouchAndRequireRecords() {
	for _, node := range s.damaged {
		require.NoError(s.t, node.core.Vouch())
	}
	s.commitRecords(1)
	require.Greater(s.t, uint64(len(s.findLeader().records)), s.entries[2].Index)
}

func TestVouchMergesReproposedSlotsWithTheLaterSlotsOfAReplica(t *testing.T) {
	s := startLostTailScenario(t, paxos.Factory)
	s.storeEntries(s.lagging, s.changeLeader(), s.entries[:1])
	s.damageVoters()
	s.requireNoLeader(s.nodes...)
	s.vouchAndRequireRecords()
}

// The replica's copy reaches the end of the lost tail, but not its ballot.
func TestVouchKeepsAWholeCopyWithOlderBallots(t *testing.T) {
	s := startLostTailScenario(t, paxos.Factory)
	s.isBlocked = func(packet) bool { return true }
	for _, node := range s.damaged {
		node.kill()
		node.start()
		node.core.saved.Term++
		node.core.commitIndex = s.entries[0].Index - 1
		s.storeEntries(node, node.core.saved.Term, s.entries)
	}
	s.runFor(time.Second)
	s.damageVoters()
	s.requireNoLeader(s.nodes...)
	s.vouchAndRequireRecords()
}

func TestVouchDoesNotSpliceTwoLogsOfOneSource(t *testing.T) {
	s := startLostTailScenario(t, raft.Factory)
	stale := s.entries[0]
	stale.Data = []byte("uncommitted")
	s.storeEntries(s.lagging, stale.Term-1, []local.Entry{stale})
	s.changeLeader()
	s.damageVoters()
	s.runFor(500 * time.Millisecond)
	s.storeEntries(s.lagging, stale.Term, s.entries)
	s.requireNoLeader(s.nodes...)
	s.vouchAndRequireRecords()
}
