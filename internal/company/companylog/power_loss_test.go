package companylog

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/storage/wal"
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

// vouchForLostTails lets an operator end the wait after a random block has made a torn frame look like a damaged one.
// That wait has a lost tail which no node covers, on a node without other damage.
func (r *randomRun) vouchForLostTails() {
	isUncovered := func(node *testNode) bool {
		tail := node.core.getMissingTail()
		holdsTail := func(other *testNode) bool {
			digest, _ := other.core.log.GetDigest(tail.Index)
			return digest != 0 && digest == tail.Digest
		}
		return !slices.Contains(r.lostDisks, node) && tail.Index != 0 && !slices.ContainsFunc(r.nodes, holdsTail)
	}
	if r.findLeader() != nil || !slices.ContainsFunc(r.nodes, isUncovered) {
		return
	}
	if r.runFor(waitTimeout); r.findLeader() != nil {
		return
	}
	r.t.Logf("vouching for the torn logs, profile %+v", r.profile)
	for _, node := range r.nodes {
		if isUncovered(node) {
			require.NoError(r.t, node.core.Vouch())
		}
	}
}

// cutPowerOfEarlierRelease is cutPower for a node that has replied after its frames alone, as release 0.4.0 does. It
// removes the copies, and the end marker's mention of them.
func (n *testNode) cutPowerOfEarlierRelease() {
	const earlierPayloadBytes, payloadChecksumOffset, prefixBytes = 90, 48, 52
	n.cutPower()
	t, table := n.cluster.t, crc32.MakeTable(crc32.Castagnoli)
	editLogFile(t, n.disk.fs, "end-marker", func(contents []byte) {
		for block := range slices.Chunk(contents, blockBytes) {
			payload := block[frameHeaderBytes:][:earlierPayloadBytes]
			payload[earlierPayloadBytes-1] = 0 // The marker is not awaited.
			binary.LittleEndian.PutUint64(block[payloadBytesOffset:], earlierPayloadBytes)
			binary.LittleEndian.PutUint32(block[payloadChecksumOffset:], crc32.Checksum(payload, table))
			binary.LittleEndian.PutUint32(block, crc32.Checksum(block[4:prefixBytes], table))
			binary.LittleEndian.PutUint32(block[frameHeaderBytes-4:], crc32.Checksum(block[4:frameHeaderBytes-4], table))
		}
	})
	require.NoError(t, n.disk.fs.Remove(n.disk.fs.PathJoin(logDirectory, currentDirectory, copyFileName)))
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

func startClusterWithOneSegment(t *testing.T, engine local.Factory, nodeCount int) *cluster {
	c := newCluster(t, engine, nodeCount, 1)
	c.segmentBytes = 16 << 20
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
			c := startClusterWithOneSegment(t, engine, test.nodeCount)
			leader, followers := c.findLeader(), c.listFollowers()
			oldDisk := followers[0].copyDisk()
			record := c.commitBeforeTheEndMarker(followers[test.nodeCount/2:]...)
			index := leader.core.commitIndex
			for _, node := range c.nodes {
				node.cutPowerOfEarlierRelease()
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
		c := startClusterWithOneSegment(t, engine, 5)
		followers := c.listFollowers()
		record := c.commitBeforeTheEndMarker(followers[2:]...)
		for _, node := range c.nodes {
			node.cutPowerOfEarlierRelease()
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
		c := startClusterWithOneSegment(t, engine, 5)
		leader, followers := c.findLeader(), c.listFollowers()
		record := c.commitBeforeTheEndMarker(followers...)
		require.False(t, c.isCommitted(record))
		for _, node := range c.nodes {
			node.cutPowerOfEarlierRelease()
		}
		require.True(t, damageFrame(t, leader.disk.fs, []byte(record), 0))
		followers[0].wipe()
		c.heal()
		for _, node := range c.nodes {
			node.start()
		}
		c.requireNoLeader(c.nodes...)

		require.NoError(t, leader.core.Vouch())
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
		c := startClusterWithOneSegment(t, engine, 3)
		leader, followers := c.findLeader(), c.listFollowers()
		followers[1].kill()
		c.commitSealedRecords(1)
		node, commitIndex := followers[0], leader.core.commitIndex
		node.isDiskStalled = true
		for range wal.MaxFramesInFlight + 1 {
			c.proposeRecord(leader)
			c.runStep()
		}
		require.Len(t, node.writes, 2*wal.MaxFramesInFlight)
		for i := len(node.writes) - 1; i >= 0; i-- {
			require.Equal(t, commitIndex, leader.core.commitIndex)
			node.finishWrite(i)
			c.settle()
		}
		require.Equal(t, commitIndex+wal.MaxFramesInFlight, leader.core.commitIndex)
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
		c := startClusterWithOneSegment(t, engine, 3)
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
		c := startClusterWithOneSegment(t, engine, 3)
		leader := c.findLeader()
		appliedIndex := leader.core.commitIndex
		record := c.commitBeforeTheEndMarker(c.listFollowers()[0])
		leader.cutPowerOfEarlierRelease()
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
