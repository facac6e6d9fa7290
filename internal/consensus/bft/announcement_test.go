package bft_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consensus/global/fastbft"
	"github.com/nerova-freight/ledger/consensus/global/globaltest"
	"github.com/nerova-freight/ledger/consensus/global/pbft"
	"github.com/nerova-freight/ledger/internal/consensus/bft"
)

// announceBlock lets member 0 announce a block whose proposal it has not stored, and the others reserve their votes.
func announceBlock(t *testing.T) (*globaltest.Cluster, global.Block) {
	c := newCluster(t, pbft.Factory)
	checkSignedStatements(t, c)
	data := c.NewBlockData(c.Now)
	c.Nodes[0].ProposeData(data)
	c.Nodes[0].SendEarly()
	require.Equal(t, len(c.Nodes)-1, c.DeliverAll(nil), "a reserved vote does not leave")
	for _, node := range c.Nodes[1:] {
		require.EqualValues(t, 1, node.Engine.GetStatus().HighestSlot)
	}
	return c, global.NewBlock(1, data)
}

func TestReservedVoteLeavesWithTheProposalAndNeedsNoFurtherWrite(t *testing.T) {
	c, block := announceBlock(t)
	c.Nodes[0].Persist()
	proposals := c.Packets
	c.Packets = nil
	for _, packet := range proposals {
		c.Deliver(packet)
		packet.To.SendEarly()
	}
	require.Len(t, c.Packets, len(proposals)*(len(c.Nodes)-1))
	c.DeliverAll(nil)
	require.Equal(t, block, c.Decided[1])
}

func TestReservedVoteWaitsForItsOwnWrite(t *testing.T) {
	c := newCluster(t, pbft.Factory)
	proposer, voter := c.Nodes[0], c.Nodes[1]
	proposer.ProposeData(c.NewBlockData(c.Now))
	proposer.SendEarly()
	proposer.Persist()
	packets := c.Packets
	c.Packets = nil
	for _, packet := range packets {
		if packet.To == voter {
			c.Deliver(packet)
			voter.SendEarly()
		}
	}
	require.Empty(t, c.Packets)
	voter.Persist()
	require.Len(t, c.Packets, len(c.Nodes)-1)
}

func TestOnlyOneUnstoredProposalIsAnnounced(t *testing.T) {
	c, _ := announceBlock(t)
	c.Nodes[0].ProposeData(c.NewBlockData(c.Now))
	c.Nodes[0].SendEarly()
	require.Empty(t, c.Packets)
}

func TestSuccessorOfALostProposalIsFollowedInTheSameView(t *testing.T) {
	c, _ := announceBlock(t)
	c.Nodes[0].Restart()
	data := c.Nodes[0].Propose()
	c.DeliverAll(nil)
	require.Equal(t, data, c.Decided[1].Data)
	require.Empty(t, c.Accused)
}

func TestRestartedVoterResendsItsReservedVoteAndCastsNoOther(t *testing.T) {
	for _, isProposalLost := range []bool{false, true} {
		c, announced := announceBlock(t)
		proposer, voter, expected := c.Nodes[0], c.Nodes[1], announced.Data
		if !isProposalLost {
			proposer.Persist()
			c.Packets = nil
		}
		proposer.Crash()
		voter.Restart()
		requireAccepted(t, voter, announced)
		require.Equal(t, len(c.Nodes)-2, c.DeliverAll(nil), "only the restored vote is sent")
		if proposer.Restart(); isProposalLost {
			expected = proposer.Propose()
		} else {
			// Every quorum then needs the voter's commit, and that needs the proposer's vote.
			c.Nodes[7].Crash()
			c.Nodes[8].Crash()
		}
		c.DeliverAll(nil)
		require.Equal(t, expected, c.Decided[1].Data)
		require.Empty(t, c.Accused)
		c.RequireProgress()
	}
}

func TestInvalidAnnouncementsAreRefused(t *testing.T) {
	block := global.NewBlock(1, []byte("block")).GetID()
	for name, test := range map[string]struct {
		factory global.Factory
		from    int
		block   global.BlockID
	}{
		"of another member": {pbft.Factory, 2, block},
		"of a gap":          {pbft.Factory, 0, global.BlockID{Slot: 1, Digest: global.GapDigest}},
		"in fastbft":        {fastbft.Factory, 0, block},
	} {
		engine := newCluster(t, test.factory).Nodes[1].Engine
		require.Error(t, engine.Receive(test.from, bft.Announcement{Block: test.block}.Encode()), name)
		require.Empty(t, engine.TakeOutput(), name)
	}
}
