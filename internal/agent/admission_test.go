package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/slowtest"
)

// runWithFaultyOrigin runs test on nine companies with the default byte quota, and a cost quota that a batch of 10,000
// transactions uses for over a minute. The agent of the faulty company receives no batch, so it acknowledges none.
func runWithFaultyOrigin(t *testing.T, faultyIndex int, test func(n *network, faulty *company)) {
	configure := func(config *consortium.Config) { config.Limits.Quota = 100 }
	runWithConfig(t, 9, configure, func(_ *testing.T, n *network) {
		n.filter = func(_, to int, message wire.Message) bool {
			return to != faultyIndex || message.Kind != wire.KindBatch
		}
		n.companies[faultyIndex].isFaulty = true
		n.runFor(time.Second)
		test(n, n.companies[faultyIndex])
	})
}

func (c *company) broadcastBatch(batch ledger.Batch) {
	for _, recipient := range c.listHonest() {
		c.injectMessage(recipient.index, wire.KindBatch, ledger.AppendBatch(nil, batch))
	}
}

// Each half counts five holders of its own variant, with the origin, and four of the other.
func TestTwoVariantsOfALargeBatchDoNotHaltOrdering(t *testing.T) {
	runWithFaultyOrigin(t, 8, func(n *network, faulty *company) {
		for recipient := range 8 {
			variant := faulty.signBatch(1, 1, 50_000+recipient%2)
			faulty.injectMessage(recipient, wire.KindBatch, ledger.AppendBatch(nil, variant))
		}
		n.runLoad(2*time.Second, 50*time.Millisecond, 2)
		n.requireSettled(30 * time.Second)
		n.requireView(0)
	})
}

// Release 0.2.0 cannot decode a block with such a batch.
func TestRequestListIsOrderedOnlyUnderRuleVersion3(t *testing.T) {
	for ruleVersion, expectedSlot := range map[int]uint64{consortium.RuleVersion2: 0, consortium.RuleVersion3: 1} {
		n := newNetwork(t, consortiumtest.NewWithVersion(ruleVersion, "pbft", 4, 1))
		origin := n.companies[3]
		origin.isFaulty = true
		n.runFor(time.Second)
		batch := origin.signBatch(1, 1, 0)
		batch.RequestList = string(make([]byte, 32))
		batch.Signature = origin.Signers[origin.index].Sign(batch.ComputeStatement(origin.Config))
		origin.broadcastBatch(batch)
		n.runFor(time.Second)
		require.Equal(t, expectedSlot, n.companies[0].progress.Applied.Slot)
	}
}

func TestBatchWithTheLargestRequestListIsOrdered(t *testing.T) {
	n := newNetwork(t, consortiumtest.NewWithVersion(consortium.RuleVersion3, "pbft", 4, 1))
	origin := n.companies[3]
	origin.isFaulty = true
	n.runFor(time.Second)
	batch := origin.signBatch(1, ledger.MaxBatchTransactionCount, 200)
	batch.RequestList = string(make([]byte, 192*batch.TransactionCount))
	batch.Signature = origin.Signers[origin.index].Sign(batch.ComputeStatement(origin.Config))
	origin.broadcastBatch(batch)
	n.runFor(30 * time.Second)
	require.Greater(t, n.companies[0].progress.Applied.Size, uint64(batch.TransactionCount))
}

// Voters charge a batch that apply skips, and later proposers do not.
func TestSkippedBatchLeavesNoDebtThatOnlyVotersKnow(t *testing.T) {
	runWithFaultyOrigin(t, 0, func(n *network, faulty *company) {
		first, skipped := faulty.signBatch(1, 1, 0), faulty.signBatch(3, 4500, 0)
		faulty.injectProposal(1, ledger.Block{
			Time: wallEpoch.Add(n.now).UnixMilli(), Batches: []ledger.Batch{first, skipped},
		})
		n.runFor(100 * time.Millisecond)
		faulty.broadcastBatch(faulty.signBatch(2, 1, 0))
		n.runLoad(2*time.Second, 50*time.Millisecond, 2)
		n.requireSettled(5 * time.Second)
		n.requireView(1)
	})
}

// The cost quota must not accrue at the proposer while the voters lack the batch.
func TestBatchThatReachesTheProposerEarlyDoesNotReplaceIt(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFaultyOrigin(t, 8, func(n *network, faulty *company) {
		costly := faulty.signBatch(1, 1000, 50)
		faulty.injectMessage(0, wire.KindBatch, ledger.AppendBatch(nil, costly))
		n.runFor(10 * time.Second)
		faulty.broadcastBatch(costly)
		faulty.broadcastBatch(faulty.signBatch(2, 1, 0))
		n.runLoad(12*time.Second, 50*time.Millisecond, 2)
		n.requireSettled(time.Second)
		n.requireView(0)
	})
}

// Five honest companies get one variant, and count a quorum with the liars' acknowledgements. The proposer does not.
func TestVariantWithAQuorumAtSomeMembersIsOrdered(t *testing.T) {
	runWithFaultyOrigin(t, 8, func(n *network, faulty *company) {
		accomplice := n.companies[7]
		accomplice.isFaulty = true
		n.filter = func(_, to int, message wire.Message) bool { return to < 7 || message.Kind != wire.KindBatch }
		rare, common := faulty.signBatch(1, 1, 50_000), faulty.signBatch(1, 1, 50_001)
		reference := wire.NewBatchReference(n.Config, faulty.index, &common, common.ComputeDigest())
		for recipient := range 2 {
			faulty.injectMessage(recipient, wire.KindBatch, ledger.AppendBatch(nil, rare))
		}
		for recipient := 2; recipient < 7; recipient++ {
			faulty.injectMessage(recipient, wire.KindBatch, ledger.AppendBatch(nil, common))
			accomplice.injectMessage(
				recipient,
				wire.KindAcknowledgement,
				wire.EncodeReferences(n.Config, []wire.BatchReference{reference}),
			)
		}
		n.runFor(2 * time.Second)
		require.EqualValues(n.t, 1, n.companies[2].progress.Applied.Slot)
		n.requireView(0)
	})
}

// Among four companies, the origin and the proposer are enough for the byte quota to accrue at the proposer.
func TestLargeBatchThatReachesOneOfFourEarlyDoesNotReplaceIt(t *testing.T) {
	runWithConfig(t, 4, func(*consortium.Config) {}, func(t *testing.T, n *network) {
		n.filter = func(_, to int, message wire.Message) bool { return to != 3 || message.Kind != wire.KindBatch }
		faulty := n.companies[3]
		faulty.isFaulty = true
		n.runFor(time.Second)
		large := faulty.signBatch(1, 10, 60_000)
		faulty.injectMessage(0, wire.KindBatch, ledger.AppendBatch(nil, large))
		n.runFor(5 * time.Second)
		faulty.broadcastBatch(large)
		n.runLoad(time.Second, 50*time.Millisecond, 2)
		n.requireView(0)
		require.Less(t, n.takeMaxLatency(), 50*time.Millisecond)
	})
}
