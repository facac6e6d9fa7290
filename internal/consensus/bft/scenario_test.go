package bft_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consensus/global/fastbft"
	"github.com/nerova-freight/ledger/consensus/global/globaltest"
	"github.com/nerova-freight/ledger/consensus/global/pbft"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/consensus/bft"
)

const (
	year2099 = 4_070_908_800_000
	window   = 4
)

var factories = []global.Factory{pbft.Factory, fastbft.Factory}

func runWithEachEngine(t *testing.T, test func(*testing.T, global.Factory)) {
	t.Parallel()
	for _, factory := range factories {
		t.Run(factory.Name, func(t *testing.T) {
			t.Parallel()
			test(t, factory)
		})
	}
}

func newCluster(t testing.TB, factory global.Factory, faultyMembers ...int) *globaltest.Cluster {
	return globaltest.NewCluster(
		t,
		factory,
		globaltest.Options{MemberCount: 9, FaultCount: 2, Window: window, FaultyMembers: faultyMembers},
	)
}

func hasType[T bft.Message](data []byte) bool {
	message, _ := bft.DecodeMessage(data)
	_, isType := message.(T)
	return isType
}

func requireAccepted(t *testing.T, node *globaltest.Node, expected global.Block) {
	t.Helper()
	digest, _ := node.Engine.GetAcceptedDigest(expected.Slot)
	require.Equal(t, expected.Digest, digest)
}

// deliverExcept delivers all packets but those that isHeld accepts, which stay in flight.
func deliverExcept(c *globaltest.Cluster, isHeld func(globaltest.Packet) bool) {
	var heldPackets []globaltest.Packet
	c.DeliverAll(func(packet globaltest.Packet) bool {
		if isHeld(packet) {
			heldPackets = append(heldPackets, packet)
			return false
		}
		return true
	})
	c.Packets = heldPackets
}

// checkSignedStatements fails the test if an honest member sends two digests
// for one statement, to whichever receivers.
func checkSignedStatements(t *testing.T, c *globaltest.Cluster) {
	type signedKey struct {
		member    int
		statement consortium.Statement
	}
	digests := map[signedKey]consortium.Hash{}
	c.OnSend = func(from *globaltest.Node, data []byte) {
		message, err := bft.DecodeMessage(data)
		require.NoError(t, err)
		var signed any = message
		if viewChange, isViewChange := message.(bft.ViewChange); isViewChange {
			signed = viewChange.Report
		}
		if signed, isSigned := signed.(interface {
			GetStatement(uint64) consortium.Statement
		}); isSigned && !from.IsFaulty {
			key := signedKey{from.Member, signed.GetStatement(0)}
			digest := key.statement.Digest
			key.statement.Digest = consortium.Hash{}
			if earlier, isRepeated := digests[key]; isRepeated {
				require.Equal(t, earlier, digest, "member %d signs %+v twice", from.Member, key.statement)
			}
			digests[key] = digest
		}
	}
}

func TestHonestMemberSignsOneDigestForEachStatement(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, factory global.Factory) {
		for seed := range uint64(100) {
			globaltest.RunSeed(t, factory, 1_000_000+seed, func(c *globaltest.Cluster) { checkSignedStatements(t, c) })
		}
	})
}

// The Byzantine reports reach the new proposer first.
func TestUnsentBlockIsReportedInViewChange(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, factory global.Factory) {
		for _, options := range []globaltest.Options{
			{MemberCount: 9, FaultCount: 2, FaultyMembers: []int{0, 2}},
			{MemberCount: 4, FaultCount: 1, FaultyMembers: []int{0}},
		} {
			for _, isBodyWithheld := range []bool{false, true} {
				c := globaltest.NewCluster(t, factory, options)
				if !isBodyWithheld {
					c.Nodes[0].ClockOffset = year2099
				}
				c.Nodes[0].Propose()
				c.DeliverAll(func(packet globaltest.Packet) bool { return packet.To.IsFaulty })
				for _, member := range options.FaultyMembers {
					c.Nodes[member].WithholdsBlocks = isBodyWithheld
				}
				c.ComplainAll()
				deliverExcept(c, func(packet globaltest.Packet) bool {
					return packet.From.Member >= c.Config.GetQuorum() && hasType[bft.ViewChange](packet.Data)
				})
				c.DeliverAll(nil)

				data := c.Nodes[1].Propose()
				c.DeliverAll(nil)
				require.Equal(
					t,
					map[uint64]global.Block{1: global.NewBlock(1, data)},
					c.Decided,
					"%+v, withheld: %t",
					options,
					isBodyWithheld,
				)
			}
		}
	})
}

func TestOldBlockWithHonestVotesIsProposedAgain(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, factory global.Factory) {
		c := globaltest.NewCluster(t, factory, globaltest.Options{MemberCount: 4, FaultCount: 1})
		data := c.Nodes[0].Propose()
		c.DeliverAll(func(packet globaltest.Packet) bool { return packet.To.Member != 1 && packet.From.Member != 1 })
		require.Len(t, c.Decided, 1)
		c.Now += 100 * globaltest.ClockTolerance
		c.Nodes[0].Crash()
		c.ComplainAll()
		c.DeliverAll(nil)
		requireAccepted(t, c.Nodes[1], global.NewBlock(1, data))
		require.EqualValues(t, 1, c.Nodes[1].AppliedSlot)
	})
}

func TestMemberWithWrongClockCompletesQuorum(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, factory global.Factory) {
		c := newCluster(t, factory)
		c.Nodes[1].Crash()
		c.Nodes[2].Crash()
		c.Nodes[3].ClockOffset = year2099
		c.Nodes[0].Propose()
		c.DeliverAll(nil)
		require.Len(t, c.Decided, 1)
	})
}

// Members 0 and 8 are Byzantine. They decide one block with five honest members,
// and their twins vote for another with two. The twins then report.
func TestEquivocationSplitsFiveToTwo(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, factory global.Factory) {
		// The new proposer, member 1, always counts its own report.
		others := []int{0, 2, 3, 4, 5, 6, 7, 8}
		for _, minority := range [][]int{{1, 2}, {2, 3}, {6, 7}} {
			for index, first := range others {
				for _, second := range others[index+1:] {
					runSplitViewChange(t, factory, minority, []int{first, second})
				}
			}
		}
	})
}

func runSplitViewChange(t *testing.T, factory global.Factory, minority, lateReporters []int) {
	description := fmt.Sprintf("minority %v, late reporters %v", minority, lateReporters)
	c := globaltest.NewCluster(
		t,
		factory,
		globaltest.Options{MemberCount: 9, FaultCount: 2, FaultyMembers: []int{0, 8}, HasTwins: true},
	)
	twins := c.Nodes[9:]
	isInMinority := func(node *globaltest.Node) bool {
		return slices.Contains(twins, node) || slices.Contains(minority, node.Member)
	}
	expected := global.NewBlock(1, c.Nodes[0].Propose())
	twins[0].Propose()
	c.DeliverAll(func(packet globaltest.Packet) bool { return isInMinority(packet.From) == isInMinority(packet.To) })
	require.Equal(t, expected, c.Decided[1], description)

	c.Nodes[0].Crash()
	c.Nodes[8].Crash()
	c.ComplainAll()
	deliverExcept(c, func(packet globaltest.Packet) bool {
		return slices.Contains(lateReporters, packet.From.Member) && hasType[bft.ViewChange](packet.Data)
	})
	mustWait := factory.Name == fastbft.Factory.Name && !slices.Contains(lateReporters, 0)
	require.Equal(t, !mustWait, c.Nodes[1].Engine.GetStatus().IsActive, description)
	c.DeliverAll(nil)
	requireAccepted(t, c.Nodes[1], expected)
	for _, member := range minority {
		require.EqualValues(t, 1, c.Nodes[member].AppliedSlot, description)
	}
}

// Two members are down, so every vote is needed. The new proposer lacks the
// decided block, and slot 1 is a gap. No second timeout may be necessary.
func TestViewChangeSurvivesRestartsAtEachStep(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, factory global.Factory) {
		for _, victims := range [][]int{{1}, {2}, {1, 2, 3, 4, 5, 6, 7}} {
			for step := 0; runInterruptedViewChange(t, factory, victims, step); step++ {
			}
		}
	})
}

// runInterruptedViewChange restarts victims after step deliveries that caused
// output. It reports whether the view change had that many.
func runInterruptedViewChange(t *testing.T, factory global.Factory, victims []int, step int) bool {
	c := newCluster(t, factory)
	checkSignedStatements(t, c)
	c.Nodes[0].Propose()
	c.Packets = nil
	data := c.Nodes[0].Propose()
	c.DeliverAll(func(packet globaltest.Packet) bool { return packet.To.Member != 1 })
	c.Nodes[0].Crash()
	c.Nodes[8].Crash()
	for _, node := range c.Nodes[2:5] {
		node.Complain()
	}
	for step > 0 && len(c.Packets) > 0 {
		packet := c.Packets[0]
		c.Packets = c.Packets[1:]
		packetCount := len(c.Packets)
		c.Deliver(packet)
		packet.To.Persist()
		if len(c.Packets) > packetCount {
			step--
		}
	}
	c.Packets = slices.DeleteFunc(c.Packets, func(packet globaltest.Packet) bool {
		return slices.Contains(victims, packet.From.Member) || slices.Contains(victims, packet.To.Member)
	})
	for _, member := range victims {
		c.Nodes[member].Crash()
	}
	for _, member := range victims {
		c.Nodes[member].Restart()
	}
	c.DeliverAll(nil)
	require.Empty(t, c.Decided[1].Data)
	require.Equal(t, data, c.Decided[2].Data)
	for _, node := range c.Nodes[1:8] {
		require.EqualValues(t, 2, node.AppliedSlot, "member %d, victims %v", node.Member, victims)
		require.EqualValues(t, 1, node.Engine.GetStatus().View)
	}
	return step == 0
}

func TestFloodOfFutureViewsAndSlotsIsDropped(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, factory global.Factory) {
		const byzantineMember = 8
		c := newCluster(t, factory, byzantineMember)
		c.Nodes[0].Propose()
		c.DeliverAll(nil)
		victim := c.Nodes[1].Engine.(*bft.Engine)
		for number := uint64(2); number < 20_000; number++ {
			for _, message := range []bft.Message{
				bft.Vote{Kind: bft.KindVote, Slot: 2*window + number},
				bft.Vote{Kind: bft.KindCommit, Slot: number},
				bft.Vote{Kind: bft.KindCommit, View: number, Slot: 2},
				bft.Vote{Kind: bft.KindEndorsement, View: number},
				bft.Proposal{View: 9*number + byzantineMember, Block: global.BlockID{Slot: 2}},
				bft.NewView{View: 9*number + byzantineMember},
				bft.ViewChange{Report: bft.Report{Member: byzantineMember, View: 9*number + 1}},
				bft.Complaint{NextView: number},
				bft.ResendRequest{View: number, CertifiedSlot: number},
			} {
				require.NoError(t, victim.Receive(byzantineMember, message.Encode()))
			}
		}
		require.LessOrEqual(t, victim.CountSlots(), 2*window)
		require.Equal(t, global.Output{}, victim.TakeOutput())
		require.Equal(t, global.Status{IsActive: true, HighestSlot: 1}, victim.GetStatus())
		c.Nodes[0].Propose()
		c.DeliverAll(nil)
		require.EqualValues(t, 2, c.Nodes[1].AppliedSlot)
	})
}

func TestDroppedFutureSlotIsRequestedAgain(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, factory global.Factory) {
		c := newCluster(t, factory)
		laggard := c.Nodes[8]
		for range 3 * window {
			c.Nodes[0].Propose()
			c.DeliverAll(nil)
			for _, node := range c.Nodes[:8] {
				node.Certify(c.GetCertifiableSlot(), true)
			}
		}
		c.Nodes[1].Crash()
		c.Nodes[2].Crash()
		c.Nodes[0].Propose()
		c.DeliverAll(nil)
		require.Len(t, c.Decided, 3*window)
		laggard.Certify(c.GetCertifiableSlot(), true)
		c.DeliverAll(nil)
		require.Len(t, c.Decided, 3*window+1)
	})
}

func TestDroppedFutureViewIsRequestedAgain(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, factory global.Factory) {
		c := newCluster(t, factory)
		isComplaintToLaggard := func(packet globaltest.Packet) bool {
			return packet.To.Member == 8 && hasType[bft.Complaint](packet.Data)
		}
		c.ComplainAll()
		deliverExcept(c, isComplaintToLaggard)
		c.Nodes[1].Propose()
		deliverExcept(c, isComplaintToLaggard)
		require.Zero(t, c.Nodes[8].AppliedSlot)
		c.DeliverAll(nil)
		require.EqualValues(t, 1, c.Nodes[8].AppliedSlot)
	})
}

func TestLateBlockIsDecidedAfterItsCertificate(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, factory global.Factory) {
		c := newCluster(t, factory)
		c.Nodes[0].Propose()
		deliverExcept(c, func(packet globaltest.Packet) bool { return packet.To.Member == 8 })
		c.DelaysBlocks = true
		c.DeliverAll(nil)
		late := c.Nodes[8]
		late.Certify(1, true)
		require.Zero(t, late.AppliedSlot)
		late.FetchBlocks()
		late.Persist()
		require.EqualValues(t, 1, late.AppliedSlot)
	})
}

func TestProposerCannotExcludeMembers(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, factory global.Factory) {
		c := newCluster(t, factory, 0, 1)
		c.Nodes[1].Crash()
		c.Nodes[0].Propose()
		c.DeliverAll(func(packet globaltest.Packet) bool { return packet.From.Member != 0 || packet.To.Member == 2 })
		for _, node := range c.Nodes[2:] {
			require.EqualValues(t, 1, node.AppliedSlot, "applied slot of member %d", node.Member)
		}
	})
}

func TestVoteThatRelaysAForgedProposalIsRefused(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, factory global.Factory) {
		c := newCluster(t, factory, 8)
		vote := bft.Vote{Kind: bft.KindVote, Slot: 1, Digest: consortium.Hash{1}}
		vote.Signature = c.Signers[8].Sign(vote.GetStatement(0))
		vote.ProposerSignature = vote.Signature
		require.ErrorContains(t, c.Nodes[1].Engine.Receive(8, vote.Encode()), "invalid signature")
		c.Nodes[0].Propose()
		c.DeliverAll(nil)
		require.EqualValues(t, 1, c.Nodes[1].AppliedSlot)
	})
}

// The first holderCount honest members have the block, and no block can be transferred during the view change.
func TestViewChangeWaitsForNoBlock(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, factory global.Factory) {
		for holderCount := 1; holderCount <= 6; holderCount++ {
			c := newCluster(t, factory, 0, 2)
			data := c.Nodes[0].Propose()
			c.DeliverAll(func(packet globaltest.Packet) bool {
				return packet.To.Member != 1 && packet.To.Member < 3+holderCount
			})
			isDecided := len(c.Decided) > 0
			c.Nodes[0].Crash()
			c.Nodes[2].Crash()
			c.DelaysBlocks = true
			c.ComplainAll()
			c.DeliverAll(nil)
			require.True(t, c.Nodes[1].Engine.CanPropose(), "%d holders", holderCount)
			if isDecided {
				requireAccepted(t, c.Nodes[8], global.NewBlock(1, data))
			}
			c.RequireProgress()
		}
	})
}

func TestListOfEmptyProofsIsMalformed(t *testing.T) {
	proofs := make([][]byte, global.MaxWindow)
	for _, message := range []bft.Message{bft.NewView{ClaimProofs: proofs}, bft.ViewChange{ClaimProofs: proofs}} {
		_, err := bft.DecodeMessage(message.Encode())
		require.ErrorContains(t, err, "claim proof has 0 bytes")
	}
}

// Each case changes the genuine NewView of a Byzantine proposer, which may sign
// its own report again.
func TestForgedNewViewIsRefused(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, factory global.Factory) {
		for expectedError, forge := range map[string]func(newView *bft.NewView, own *bft.Report){
			"do not suffice": func(newView *bft.NewView, _ *bft.Report) { newView.Reports = newView.Reports[:6] },
			"out of order": func(newView *bft.NewView, _ *bft.Report) {
				newView.Reports[3] = newView.Reports[2]
			},
			"an invalid signature": func(newView *bft.NewView, _ *bft.Report) { newView.Reports[2].Claims = nil },
			"0 proofs":             func(newView *bft.NewView, _ *bft.Report) { newView.ClaimProofs = nil },
			"not a certificate":    func(newView *bft.NewView, _ *bft.Report) { newView.Certificate.Slot = 9 },
			"above certified slot": func(_ *bft.NewView, own *bft.Report) { own.CertifiedSlot = 9 },
			"is for view 10":       func(_ *bft.NewView, own *bft.Report) { own.View = 10 },
			"view 0, slot 5":       func(_ *bft.NewView, own *bft.Report) { own.Claims[0].Slot = window + 1 },
			"view 1, slot 1":       func(_ *bft.NewView, own *bft.Report) { own.Claims[0].View = 1 },
			"claim for view 0, slot 1:": func(newView *bft.NewView, own *bft.Report) {
				own.Claims[0].Digest[0]++
				newView.ClaimProofs = append(newView.ClaimProofs, newView.ClaimProofs[0])
			},
		} {
			c := newCluster(t, factory, 1)
			c.Nodes[0].Propose()
			c.DeliverAll(nil)
			c.ComplainAll()
			deliverExcept(c, func(packet globaltest.Packet) bool { return hasType[bft.NewView](packet.Data) })
			message, err := bft.DecodeMessage(c.Packets[0].Data)
			require.NoError(t, err)
			newView := message.(bft.NewView)
			own := &newView.Reports[1]
			forge(&newView, own)
			own.Signature = c.Signers[1].Sign(own.GetStatement(0))
			require.ErrorContains(t, c.Nodes[2].Engine.Receive(1, newView.Encode()), expectedError)
			require.False(t, c.Nodes[2].Engine.GetStatus().IsActive)
		}
	})
}

func TestProposalAgainstSelectionGetsNoVote(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, factory global.Factory) {
		c := newCluster(t, factory, 1)
		c.Nodes[0].Propose()
		c.DeliverAll(nil)
		c.ComplainAll()
		c.DeliverAll(func(packet globaltest.Packet) bool { return !hasType[bft.Proposal](packet.Data) })
		require.True(t, c.Nodes[2].Engine.GetStatus().IsActive)
		block := global.NewBlock(1, c.NewBlockData(0))
		c.Nodes[1].HoldBlock(block)
		proposal := bft.Proposal{View: 1, Block: block.GetID()}
		proposal.Signature = c.Signers[1].Sign(proposal.GetStatement(0))
		require.NoError(t, c.Nodes[2].Engine.Receive(1, proposal.Encode()))
		require.Empty(t, c.Nodes[2].Engine.TakeOutput().Messages)
	})
}

func TestForgedSignatureGivesNoEvidence(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, factory global.Factory) {
		c := newCluster(t, factory, 8)
		c.Nodes[8].Crash()
		c.Nodes[0].Propose()
		c.DeliverAll(nil)
		vote := bft.Vote{Kind: bft.KindVote, Slot: 1, Digest: consortium.Hash{1}}
		vote.Signature = c.Signers[8].Sign(vote.GetStatement(0))
		vote.ProposerSignature = vote.Signature
		require.NoError(t, c.Nodes[1].Engine.Receive(8, vote.Encode()))
		c.Nodes[1].Persist()
		require.Empty(t, c.Accused)

		vote.Digest = consortium.Hash{2}
		vote.Signature = c.Signers[8].Sign(vote.GetStatement(0))
		require.ErrorContains(t, c.Nodes[1].Engine.Receive(8, vote.Encode()), "conflicting votes")
		c.Nodes[1].Persist()
		require.Equal(t, map[string]bool{"company8": true}, c.Accused)
	})
}

// At n = 4, fastbft can neither drop nor trust a future-dated block that one of
// three reports claims. It waits for the fourth report, and pbft does not wait.
func TestFutureBlockOfHonestProposerAmongFourMembers(t *testing.T) {
	runWithEachEngine(t, func(t *testing.T, factory global.Factory) {
		c := globaltest.NewCluster(t, factory, globaltest.Options{MemberCount: 4, FaultCount: 1})
		c.Nodes[3].Crash()
		c.Nodes[0].ClockOffset = year2099
		c.Nodes[0].Propose()
		c.DeliverAll(nil)
		c.Nodes[0].ClockOffset = 0
		c.ComplainAll()
		c.DeliverAll(nil)
		require.Empty(t, c.Decided)
		require.Equal(t, factory.Name == pbft.Factory.Name, c.Nodes[1].Engine.GetStatus().IsActive)

		c.Nodes[3].Restart()
		c.DeliverAll(nil)
		data := c.Nodes[1].Propose()
		c.DeliverAll(nil)
		require.Equal(t, map[uint64]global.Block{1: global.NewBlock(1, data)}, c.Decided)
	})
}
