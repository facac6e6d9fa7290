package bft_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consensus/global/fastbft"
	"github.com/nerova-freight/ledger/consensus/global/globaltest"
	"github.com/nerova-freight/ledger/internal/consensus/bft"
)

// captureConfig returns the Config that member 1 restarts from as the proposer
// of view 1, with slot 1 in flight.
func captureConfig(t testing.TB, factory global.Factory) (config global.Config) {
	recorder := factory
	recorder.New = func(last global.Config) (global.Engine, error) {
		config = last
		return factory.New(last)
	}
	c := startViewChange(t, recorder, 3)
	c.DeliverAll(nil)
	c.Nodes[1].Restart()
	return config
}

func TestInvalidConfigIsRefused(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, factory global.Factory) {
		for expectedError, change := range map[string]func(*global.Config){
			"needs a Keyring":   func(config *global.Config) { config.Host = nil },
			"window is 0":       func(config *global.Config) { config.Window = 0 },
			"member index is 4": func(config *global.Config) { config.Self = 4 },
			"key of member 2":   func(config *global.Config) { config.Self = 2 },
			"unknown key 99":    func(config *global.Config) { config.Writes[0].Key = 99 },
			"has version 2":     func(config *global.Config) { config.Writes[0].Value = []byte{2} },
		} {
			config := captureConfig(t, factory)
			change(&config)
			_, err := factory.New(config)
			require.ErrorContains(t, err, expectedError)
		}
	})
}

func TestGapBlockInFreeSlotGetsNoVote(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, factory global.Factory) {
		c := newCluster(t, factory, 0)
		require.Error(t, c.Nodes[0].Engine.Propose(global.GapDigest))
		proposal := bft.Proposal{Block: global.NewBlock(1, nil).GetID()}
		proposal.Signature = c.Signers[0].Sign(proposal.GetStatement(0))
		require.NoError(t, c.Nodes[1].Engine.Receive(0, proposal.Encode()))
		require.Empty(t, c.Nodes[1].Engine.TakeOutput().Messages)
	})
}

// The proposer of view 1 signs a block that its own selection forbids, and
// claims it in view 2 with the genuine proof of view 1.
func TestClaimAgainstViewProofIsRefused(t *testing.T) {
	c := newCluster(t, fastbft.Factory, 1)
	c.Nodes[0].Propose()
	c.DeliverAll(nil)
	c.ComplainAll()
	c.DeliverAll(nil)
	c.ComplainAll()
	deliverExcept(c, func(packet globaltest.Packet) bool { return hasType[bft.ViewChange](packet.Data) })
	index := slices.IndexFunc(c.Packets, func(packet globaltest.Packet) bool { return packet.From.Member == 1 })
	message, err := bft.DecodeMessage(slices.Clone(c.Packets[index].Data))
	require.NoError(t, err)

	viewChange := message.(bft.ViewChange)
	proposal := bft.Proposal{View: 1, Block: global.NewBlock(1, c.NewBlockData(0)).GetID()}
	signature := c.Signers[1].Sign(proposal.GetStatement(0))
	copy(viewChange.ClaimProofs[0], signature[:])
	viewChange.Report.Claims[0].Digest = proposal.Block.Digest
	viewChange.Report.Signature = c.Signers[1].Sign(viewChange.Report.GetStatement(0))
	require.ErrorContains(t, c.Nodes[2].Engine.Receive(1, viewChange.Encode()), "does not permit the block")
	c.RequireProgress()
}

func TestViewChangeMessagesGrowInProportionToTheOpenSlots(t *testing.T) {
	const slotCount, maxBytesPerSlot = 64, 400
	runWithEachEngine(t, func(t *testing.T, factory global.Factory) {
		c := globaltest.NewCluster(t, factory, globaltest.Options{MemberCount: 4, FaultCount: 1, Window: slotCount})
		for range slotCount {
			c.Nodes[0].Propose()
		}
		c.OnSend = func(_ *globaltest.Node, data []byte) { require.Less(t, len(data), slotCount*maxBytesPerSlot) }
		for _, restarted := range c.Nodes {
			c.DeliverAll(nil)
			c.ComplainAll()
			c.DeliverAll(nil)
			restarted.Restart()
			require.True(t, restarted.Engine.GetStatus().IsActive)
		}
	})
}
