// Package globaltest is the conformance suite for global engines. An engine's
// package calls Run from a test:
//
//	func TestConformance(t *testing.T) { globaltest.Run(t, Factory) }
//
// The suite treats messages and writes as opaque, and lets any member propose
// that says it can, so proposers may be stable or rotate. Its Byzantine members are
// twins: two unmodified engines under one key. Cluster is exported for an
// engine's own scripted tests.
package globaltest

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
)

var (
	seedCount = flag.Uint64(
		"globaltest.seeds",
		200,
		"number of random schedules in the global engine conformance suite",
	)
	firstSeed = flag.Uint64("globaltest.first-seed", 1, "seed of the first random schedule")
)

// Run runs the conformance suite on the engines of factory, which must accept
// f = 2 for some n.
func Run(t *testing.T, factory global.Factory) {
	require.NoError(t, factory.CheckBound(findMemberCount(factory, 2), 2))
	for _, test := range []struct {
		name string
		run  func(*testing.T, global.Factory)
	}{
		{"RefusesConfigurationOutsideBound", testBound},
		{"DecidesInProposalOrder", testProposalOrder},
		{"CountsNoReplacementWithoutComplaints", testReplacementCount},
		{"StopsAtEndOfWindow", testWindow},
		{"DecidesNothingWithoutQuorum", testQuorum},
		{"ReplacesProposerOnlyWithHonestComplaint", testComplaints},
		{"KeepsDecisionAcrossViewsAndRestarts", testDecisionSurvives},
		{"RefusesInvalidAndUntimelyBlocks", testBlockChecks},
		{"VotesOnlyForHeldAndAdmittedBlocks", testBlockAvailability},
		{"ResendsAfterRestart", testResend},
		{"FollowsWithoutSigner", testFollower},
		{"AccusesEquivocatingProposer", testEvidence},
		{"DeposedProposerRevealsNoSignature", testDeposedProposer},
		{"IsDeterministic", testDeterminism},
		{"RandomSchedules", testRandomSchedules},
	} {
		t.Run(test.name, func(t *testing.T) { test.run(t, factory) })
	}
}

// findMemberCount returns the smallest n that factory accepts for faultCount.
func findMemberCount(factory global.Factory, faultCount int) int {
	memberCount := 3*faultCount + 1
	for memberCount < consortium.MaxMemberCount && factory.CheckBound(memberCount, faultCount) != nil {
		memberCount++
	}
	return memberCount
}

// newSmallestCluster returns the smallest cluster that tolerates two faults.
func newSmallestCluster(t *testing.T, factory global.Factory, faultyMembers ...int) *Cluster {
	return NewCluster(
		t,
		factory,
		Options{MemberCount: findMemberCount(factory, 2), FaultCount: 2, FaultyMembers: faultyMembers},
	)
}

func requireAppliedSlot(t *testing.T, nodes []*Node, expected uint64) {
	t.Helper()
	for _, node := range nodes {
		require.Equal(t, expected, node.AppliedSlot, "applied slot of member %d", node.Member)
	}
}

func testBound(t *testing.T, factory global.Factory) {
	require.NotEmpty(t, factory.Name)
	memberCount := findMemberCount(factory, 2) - 1
	require.Error(t, factory.CheckBound(memberCount, 2))
	members := consortiumtest.New(factory.Name, memberCount, 2)
	_, err := factory.New(global.Config{Keyring: members.Keyring, Signer: members.Signers[0], Window: 1, Host: &Node{}})
	require.Error(t, err)
}

func testProposalOrder(t *testing.T, factory global.Factory) {
	for faultCount := range 3 {
		const firstSlot = 100
		memberCount := findMemberCount(factory, faultCount)
		c := NewCluster(t, factory, Options{MemberCount: memberCount, FaultCount: faultCount, FirstSlot: firstSlot})
		require.Empty(t, c.Packets, "an idle engine sends nothing")
		for _, node := range c.Nodes[memberCount-faultCount:] {
			node.Crash()
		}
		var storedCounts []int
		for slot := uint64(firstSlot); len(storedCounts) < 40; {
			proposals := [][]byte{c.AwaitProposer().Propose()}
			if proposer := c.FindProposer(); proposer != nil {
				proposals = append(proposals, proposer.Propose())
			}
			c.DeliverAll(nil)
			for _, data := range proposals {
				slot++
				require.Equal(t, data, c.Decided[slot].Data)
			}
			requireAppliedSlot(t, c.Nodes[:memberCount-faultCount], slot)
			c.CertifyAll()
			storedCounts = append(storedCounts, c.Nodes[0].CountStoredValues())
		}
		require.LessOrEqual(
			t,
			slices.Max(storedCounts[20:]),
			slices.Max(storedCounts[:20]),
			"durable state must not grow",
		)
	}
}

func testReplacementCount(t *testing.T, factory global.Factory) {
	c := newSmallestCluster(t, factory)
	for range 3 * len(c.Nodes) {
		c.FindProposer().Propose()
		c.settle(c.Nodes)
		for _, node := range c.Nodes {
			status := node.Engine.GetStatus()
			require.Zero(t, status.ReplacementCount)
			require.False(t, status.IsWindowFull)
			require.Equal(t, c.FindProposer().Member, status.Proposer)
		}
	}
}

func testWindow(t *testing.T, factory global.Factory) {
	c := newSmallestCluster(t, factory)
	var lastSlot uint64
	for c.FindProposer() != nil {
		lastSlot++
		require.LessOrEqual(t, lastSlot, uint64(defaultWindow), "decisions alone do not move the window")
		expected := global.NewBlock(lastSlot, c.FindProposer().Propose())
		c.DeliverAll(nil)
		for _, node := range c.Nodes {
			digest, isAccepted := node.Engine.GetAcceptedDigest(lastSlot)
			require.True(t, isAccepted)
			require.Equal(t, expected.Digest, digest)
			require.Equal(t, lastSlot, node.Engine.GetStatus().HighestSlot)
		}
	}
	for _, node := range c.Nodes {
		require.Error(t, node.Engine.Propose(consortium.Hash{1}))
		require.True(t, node.Engine.GetStatus().IsWindowFull)
	}
	// The next proposer gets the certificate, and too few others for a quorum.
	for _, node := range c.Nodes[:c.Config.GetQuorum()-1] {
		node.Certify(1, true)
		_, isAccepted := node.Engine.GetAcceptedDigest(1)
		require.False(t, isAccepted)
	}
	if proposer := c.FindProposer(); proposer != nil {
		proposer.Propose()
		c.DeliverAll(nil)
		requireAppliedSlot(t, c.Nodes, lastSlot)
	} else {
		c.AwaitProposer().Propose()
	}
	c.settle(c.Nodes)
	requireAppliedSlot(t, c.Nodes, lastSlot+1)
}

func testQuorum(t *testing.T, factory global.Factory) {
	c := NewCluster(t, factory, Options{MemberCount: max(9, findMemberCount(factory, 2)), FaultCount: 2})
	proposer := c.FindProposer()
	stopped := c.ListOthers(proposer)[:3]
	for _, node := range stopped {
		node.Crash()
	}
	data := proposer.Propose()
	c.DeliverAll(nil)
	require.Empty(t, c.Decided)
	stopped[0].Restart()
	c.DeliverAll(nil)
	require.Equal(t, data, c.Decided[1].Data)
}

func testComplaints(t *testing.T, factory global.Factory) {
	c := newSmallestCluster(t, factory)
	proposer := c.FindProposer()
	voters := c.ListOthers(proposer)
	voters[0].Complain()
	voters[1].Complain()
	voters[2].Crash()
	proposer.Propose()
	c.DeliverAll(nil)
	require.True(t, voters[0].Engine.GetStatus().HasComplained)
	require.Zero(t, voters[0].Engine.GetStatus().ReplacementCount)
	require.Len(t, c.Decided, 1, "f complaints change nothing, and their senders go on voting")

	voters[2].Restart()
	voters[2].Complain()
	c.DeliverAll(nil)
	expected := proposer.Engine.GetStatus()
	require.NotEqual(t, proposer.Member, expected.Proposer)
	expected = global.Status{
		View: expected.View, ReplacementCount: 1, Proposer: expected.Proposer, IsActive: true, HighestSlot: 1,
		IsWindowFull: expected.IsWindowFull,
	}
	for _, node := range c.Nodes {
		require.Equal(t, expected, node.Engine.GetStatus())
	}
}

// testDecisionSurvives delivers each prefix of one slot's messages, and then
// changes the view twice without the last member, which receives the most.
func testDecisionSurvives(t *testing.T, factory global.Factory) {
	for packetLimit, isComplete := 0, false; !isComplete; packetLimit += 3 {
		c := newSmallestCluster(t, factory)
		proposer := c.FindProposer()
		voters := c.ListOthers(proposer)
		last := voters[len(voters)-1]
		proposer.Propose()
		packetCount := 0
		c.DeliverAll(func(packet Packet) bool {
			packetCount++
			return packet.To == last || packetCount <= packetLimit
		})
		isComplete = packetCount <= packetLimit
		last.Crash()
		for range 2 {
			c.ComplainAll()
			voters[0].Restart()
			c.DeliverAll(nil)
		}
		c.AwaitProposer().Propose()
		c.DeliverAll(nil)
		require.Positive(t, voters[1].AppliedSlot)
	}
}

func findFirstProposer(t *testing.T, factory global.Factory) int {
	return newSmallestCluster(t, factory).FindProposer().Member
}

func testBlockChecks(t *testing.T, factory global.Factory) {
	for _, makeData := range []func(*Cluster) []byte{
		func(*Cluster) []byte { return []byte("invalid") },
		func(c *Cluster) []byte { return c.NewBlockData(2 * ClockTolerance) },
		func(c *Cluster) []byte { return c.NewBlockData(-2 * ClockTolerance) },
	} {
		c := newSmallestCluster(t, factory, findFirstProposer(t, factory))
		proposer := c.FindProposer()
		proposer.ProposeData(makeData(c))
		proposer.Persist()
		c.DeliverAll(nil)
		require.Empty(t, c.Decided)
		c.ComplainAll()
		c.DeliverAll(nil)
		c.RequireProgress()
	}
}

func testBlockAvailability(t *testing.T, factory global.Factory) {
	for _, isMissing := range []bool{true, false} {
		c := newSmallestCluster(t, factory)
		proposer := c.FindProposer()
		c.DelaysBlocks = isMissing
		for _, voter := range c.ListOthers(proposer) {
			voter.DefersBlocks = !isMissing
		}
		data := proposer.Propose()
		c.DeliverAll(nil)
		for _, voter := range c.ListOthers(proposer) {
			_, isAccepted := voter.Engine.GetAcceptedDigest(1)
			require.False(t, isAccepted)
			voter.FetchBlocks()
			voter.Persist()
			require.True(t, voter.blocks[global.NewBlock(1, data).GetID()], "a voter stores the block")
		}
		c.DeliverAll(nil)
		require.Equal(t, data, c.Decided[1].Data)
		requireAppliedSlot(t, c.Nodes, 1)
	}
}

func testResend(t *testing.T, factory global.Factory) {
	c := newSmallestCluster(t, factory)
	data := c.FindProposer().Propose()
	c.Packets = nil
	// Each round loses every message that is sent in reply.
	for round := 0; len(c.Decided) == 0; round++ {
		require.Less(t, round, 5)
		for _, node := range c.Nodes {
			node.Restart()
		}
		packetCount := len(c.Packets)
		c.DeliverAll(func(Packet) bool { packetCount--; return packetCount >= 0 })
	}
	require.Equal(t, data, c.Decided[1].Data)
}

func testFollower(t *testing.T, factory global.Factory) {
	c := newSmallestCluster(t, factory)
	follower := c.FindProposer()
	follower.IsFollower = true
	follower.Restart()
	require.False(t, follower.Engine.CanPropose())
	c.AwaitProposer().Propose()
	c.DeliverAll(nil)
	requireAppliedSlot(t, c.Nodes, 1)

	proposer := c.AwaitProposer()
	voters := slices.DeleteFunc(c.ListOthers(proposer), func(node *Node) bool { return node == follower })
	for _, voter := range voters[:2] {
		voter.Crash()
	}
	proposer.Propose()
	c.DeliverAll(nil)
	require.Len(t, c.Decided, 1, "the follower must not complete a quorum")
}

func testEvidence(t *testing.T, factory global.Factory) {
	memberCount, proposer := findMemberCount(factory, 2), findFirstProposer(t, factory)
	options := Options{MemberCount: memberCount, FaultCount: 2, FaultyMembers: []int{proposer}, HasTwins: true}
	c := NewCluster(t, factory, options)
	twin := c.Nodes[memberCount]
	c.Nodes[proposer].Propose()
	twin.Propose()
	c.DeliverAll(func(packet Packet) bool {
		return !packet.From.IsFaulty || (packet.From == twin) == (packet.To.Member%2 == 0)
	})
	require.Equal(t, map[string]bool{c.Config.Members[proposer].Name: true}, c.Accused)
	c.RequireProgress()
}

// testDeposedProposer keeps an engine running after its host was replaced. Its
// last proposal is never durable, and its successor proposes another block.
func testDeposedProposer(t *testing.T, factory global.Factory) {
	c := newSmallestCluster(t, factory)
	proposer := c.FindProposer()
	deposed := proposer.Engine
	proposer.ProposeData(c.NewBlockData(0))
	proposer.Restart()
	proposer.Propose()
	c.DeliverAll(func(packet Packet) bool {
		if packet.To == proposer {
			// The deposed engine may consider the sender faulty.
			_ = deposed.Receive(packet.From.Member, packet.Data)
		}
		return true
	})
	require.Len(t, c.Decided, 1)
	require.Empty(t, deposed.TakeOutput().Evidence)
}

func testDeterminism(t *testing.T, factory global.Factory) {
	for seed := range uint64(10) {
		require.Equal(
			t,
			RunSeed(t, factory, seed, nil).transcript,
			RunSeed(t, factory, seed, nil).transcript,
			"seed %d",
			seed,
		)
	}
}

func testRandomSchedules(t *testing.T, factory global.Factory) {
	for offset := range *seedCount {
		seed := *firstSeed + offset
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			RunSeed(t, factory, seed, nil)
		})
	}
}
