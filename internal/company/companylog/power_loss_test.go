package companylog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

var powerLossProfiles = []faultProfile{
	{nodeCount: 3, allowsPowerLosses: true},
	{nodeCount: 3, allowsPowerLosses: true, spareCount: 2},
	{nodeCount: 5, allowsPowerLosses: true, maxLostDisks: 1},
	{nodeCount: 5, allowsPowerLosses: true, maxLostDisks: 1, spareCount: 2},
	{nodeCount: 7, allowsPowerLosses: true, maxLostDisks: 2},
}

// injectPowerLoss stops node or its whole company. Up to maxLostDisks logs also lose a recent frame, which can retire
// them. Half of the nodes that start again lose power a second time.
func (r *randomRun) injectPowerLoss(node *testNode) {
	r.lostDisks = slices.DeleteFunc(r.lostDisks, r.isRepaired)
	nodes := []*testNode{node}
	if r.random.IntN(2) == 0 {
		nodes = r.nodes
	}
	for _, i := range r.random.Perm(len(nodes)) {
		node := nodes[i]
		if node.core == nil {
			continue
		}
		index := node.core.log.GetLastIndex() - r.random.Uint64N(3)
		entries, _ := node.core.log.ReadEntries(index, index+1, maxBatchBytes) // The log may lack index.
		node.tearWrites()
		node.cutPower()
		if len(entries) > 0 && local.EntryKind(entries[0].Kind) == local.EntryRecord &&
			len(r.lostDisks) < r.profile.maxLostDisks && damageFrame(r.t, node.disk.fs, entries[0].Data, 0) {
			r.lostDisks = append(r.lostDisks, node)
		}
		for r.random.IntN(2) == 0 && node.core == nil {
			r.startNode(node)
			if node.advanceWrite(); r.random.IntN(2) == 0 {
				node.tearWrites()
				node.cutPower()
			}
		}
	}
}

// vouchForUncertainTails vouches for the intact logs if isWaitingForLostVoter holds before and after waitTimeout.
func (r *randomRun) vouchForUncertainTails() {
	if !r.isWaitingForLostVoter() {
		return
	}
	if r.runFor(waitTimeout); !r.isWaitingForLostVoter() {
		require.NotNil(r.t, r.findLeader(), "no leader after waitTimeout, although no uncertain tail prevents an election")
		return
	}
	r.t.Logf("vouching for the intact logs, profile %+v", r.profile)
	for _, node := range r.nodes {
		if node.core.diskState == diskUnverified && !slices.Contains(r.lostDisks, node) {
			require.NoError(r.t, node.core.Vouch())
		}
	}
}

// isWaitingForLostVoter reports the wait after a torn entry under storage.single_sync: a voter's log is lost,
// and the others would be a majority plus one without the uncertain tails that no node holds.
// Only usesSingleSync excuses it. All nodes must be running.
func (c *cluster) isWaitingForLostVoter() bool {
	newest := c.nodes[0].core
	for _, node := range c.nodes {
		if newest.getLogPosition().isBefore(node.core.getLogPosition()) {
			newest = node.core
		}
	}
	isBlocked := func(voters []local.ReplicaID) bool {
		var logCount, verifiedCount, uncertainCount int
		for _, node := range c.nodes {
			isLogLost := node.core.diskState == diskEmpty || node.core.hasUncommittedDamage()
			if isLogLost || !slices.Contains(voters, node.core.saved.replicaID) {
				continue
			}
			logCount++
			tail := getUncertainTail(node.core.log)
			if node.core.diskState == diskVerified {
				verifiedCount++
			} else if !slices.ContainsFunc(c.nodes, func(other *testNode) bool { return !other.core.lacksEntry(tail) }) {
				uncertainCount++
			}
		}
		majority := len(voters)/2 + 1
		return logCount < len(voters) && verifiedCount < majority &&
			logCount > majority && logCount-uncertainCount <= majority
	}
	return c.usesSingleSync && c.findLeader() == nil &&
		(isBlocked(newest.membership.Voters) || isBlocked(newest.membership.OutgoingVoters))
}

// commitBeforeTheEndMarker is commitWithout for a record that starts no segment and that no end marker covers.
func (c *cluster) commitBeforeTheEndMarker(excluded ...*testNode) string {
	c.runFor(time.Second)
	record := c.commitWithout(excluded...)
	c.runFor(30 * time.Millisecond) // includes the deferred syncs
	for _, node := range c.nodes {
		marker := node.core.syncs.marker
		require.Equal(c.t, slices.Contains(excluded, node), marker.storedNumber == marker.target.Number)
	}
	return record
}

func startSingleSyncCluster(t *testing.T, engine local.Factory, nodeCount int) *cluster {
	return startClusterWithOneSegment(t, engine, nodeCount, true)
}

func startClusterWithOneSegment(t *testing.T, engine local.Factory, nodeCount int, usesSingleSync bool) *cluster {
	c := newCluster(t, engine, nodeCount, 1)
	c.segmentBytes, c.usesSingleSync = 16<<20, usesSingleSync
	for _, node := range c.nodes {
		node.kill()
		node.start()
	}
	c.commitRecords(3)
	c.waitUntilHealthy()
	return c
}

func TestUncertainTailsWaitForTheVoterThatHoldsTheEntry(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, test := range []struct{ nodeCount, oldDiskCount int }{{3, 0}, {5, 0}, {5, 1}, {6, 1}, {7, 0}, {7, 1}} {
			c := startSingleSyncCluster(t, engine, test.nodeCount)
			leader, followers := c.findLeader(), c.listFollowers()
			oldDisk := followers[0].copyDisk()
			record := c.commitBeforeTheEndMarker(followers[test.nodeCount/2:]...)
			index := leader.core.commitIndex
			for _, node := range c.nodes {
				node.cutPower()
			}
			if test.oldDiskCount > 0 {
				followers[0].disk = oldDisk
			}
			for _, node := range followers[test.oldDiskCount : test.nodeCount/2] {
				require.True(t, damageFrame(t, node.disk.fs, []byte(record), 0))
				node.start()
				c.runFor(time.Second) // overwrites the frame
				require.Equal(t, index, node.core.GetStatus().DiscardedIndex)
				node.cutPower()
			}
			require.Empty(t, c.runElectionWithoutRecord(record, followers...), "%+v", test)

			c.heal()
			leader.start()
			for _, node := range followers {
				node.isApplyStalled = false
			}
			c.commitRecords(1)
			c.waitUntilHealthy()
			for i, node := range c.nodes {
				require.EqualValues(t, i+1, node.core.saved.replicaID)
				require.Zero(t, node.core.log.GetUncertainTail())
			}
		}
	})
}

func TestUncertainTailThatTheCandidateHoldsDelaysNoElection(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startSingleSyncCluster(t, engine, 5)
		followers := c.listFollowers()
		record := c.commitBeforeTheEndMarker(followers[2:]...)
		for _, node := range c.nodes {
			node.cutPower()
		}
		require.True(t, damageFrame(t, followers[0].disk.fs, []byte(record), 0))
		c.heal()
		for _, node := range followers {
			node.start()
		}
		c.commitRecords(1)
	})
}

func TestUncertainTailThatNoRunningNodeHoldsWaitsForAVouch(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startSingleSyncCluster(t, engine, 5)
		leader, followers := c.findLeader(), c.listFollowers()
		record := c.commitBeforeTheEndMarker(followers...)
		require.False(t, c.isCommitted(record))
		for _, node := range c.nodes {
			node.cutPower()
		}
		require.True(t, damageFrame(t, leader.disk.fs, []byte(record), 0))
		followers[0].wipe()
		c.heal()
		for _, node := range c.nodes {
			node.start()
		}
		c.requireNoLeader(c.nodes...)

		require.True(t, c.isWaitingForLostVoter())
		require.NoError(t, leader.core.Vouch())
		require.False(t, c.isWaitingForLostVoter())
		c.commitRecords(1)
		c.waitUntilHealthy()
	})
}

func TestOneDamagedBlockOnEveryNodeLosesNothing(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, nodeCount := range []int{1, 3, 5} {
			c := startCluster(t, engine, nodeCount)
			record := c.commitWithout()
			c.runFor(30 * time.Millisecond)
			for _, node := range c.nodes {
				node.cutPower()
				require.True(t, flipBits(t, node.disk.fs, []byte(record), 0))
				node.start()
			}
			c.commitRecords(1)
			c.waitUntilHealthy()
			for i, node := range c.nodes {
				require.EqualValues(t, i+1, node.core.saved.replicaID)
			}
		}
	})
}

func TestRepliesLeaveInOrderAfterOneSync(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startSingleSyncCluster(t, engine, 3)
		leader, followers := c.findLeader(), c.listFollowers()
		followers[1].kill()
		c.commitSealedRecords(1)
		node, commitIndex := followers[0], leader.core.commitIndex
		node.isDiskStalled = true
		for range maxFramesInFlight + 1 {
			c.proposeRecord(leader)
			c.runStep()
		}
		require.Len(t, node.writes, maxFramesInFlight)
		for i := maxFramesInFlight - 1; i >= 0; i-- {
			require.Equal(t, commitIndex, leader.core.commitIndex)
			node.finishWrite(i)
			c.settle()
		}
		require.Equal(t, commitIndex+maxFramesInFlight, leader.core.commitIndex)
	})
}

// requireMarkerBeforeReply checks that the end marker covers the log when the first reply of a kind leaves node.
func requireMarkerBeforeReply(c *cluster, node *testNode, kind local.MessageKind, trigger func()) {
	c.runFor(time.Second)
	hasReplied := false
	c.isBlocked = func(sent packet) bool {
		if sent.from == node.name && !hasReplied && c.isEngineMessage(sent, kind) {
			hasReplied = true
			require.Equal(c.t, node.core.log.GetSyncCount(), node.core.syncs.marker.storedNumber)
		}
		return false
	}
	trigger()
	c.waitUntil("the node replies", func() bool { return hasReplied })
}

func TestVotesAndMembershipEntriesWaitForTheEndMarker(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startSingleSyncCluster(t, engine, 3)
		leader, followers := c.findLeader(), c.listFollowers()
		requestChange := func(kind ChangeKind, name string) {
			_, err := leader.core.RequestChange(Change{kind, Member{Name: name}})
			require.NoError(t, err)
		}
		requireMarkerBeforeReply(c, followers[0], local.MessageAppendReply, func() {
			requestChange(ChangeAddNode, c.createNode().name)
		})
		followers[1].kill()
		requireMarkerBeforeReply(c, leader, local.MessageVote, func() {
			requestChange(ChangeTransferLeadership, followers[0].name)
		})
	})
}

func TestReplayReportsAnUncertainTail(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startSingleSyncCluster(t, engine, 3)
		leader := c.findLeader()
		appliedIndex := leader.core.commitIndex
		record := c.commitBeforeTheEndMarker(c.listFollowers()[0])
		leader.cutPower()
		require.True(t, damageFrame(t, leader.disk.fs, []byte(record), 0))
		_, err := leader.replayLog(appliedIndex)
		require.ErrorIs(t, err, ErrIncompleteReplay)
		require.ErrorContains(t, err, "torn or damaged")
	})
}

func TestLaterTermCoversAnUncertainTailOnlyWithinTheLogUnderPaxos(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		c.findLeader().kill()
		leader := c.waitForLeader()
		c.commitWithout(leader)
		term, index := leader.core.saved.Term, leader.core.log.GetLastIndex()
		for tail, expected := range map[position]bool{
			{term + 1, index - 1}: false, {term, index}: false, {term - 1, index}: false, {term + 1, index}: true,
			{term, index + 1}: true, {term - 1, index + 1}: engine.HasIndependentSlots,
		} {
			require.Equal(t, expected, leader.core.lacksEntry(tail), "%+v", tail)
		}
	})
}
