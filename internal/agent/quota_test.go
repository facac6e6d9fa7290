package agent_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/knownbug"
	"github.com/nerova-freight/ledger/test/slowtest"
)

// runWithQuota runs test on each engine, with four companies that have quota under each released rule version.
func runWithQuota(t *testing.T, quota int, test func(t *testing.T, n *network)) {
	configure := func(config *consortium.Config) {
		for index := range config.Members {
			config.Members[index].Quota = quota
		}
	}
	runWithEachRuleVersion(t, configure, func(t *testing.T, n *network) {
		n.runFor(time.Second)
		test(t, n)
	})
}

// runWithEachRuleVersion is runWithConfig for four companies on one local network, under each released rule version.
func runWithEachRuleVersion(t *testing.T, configure func(*consortium.Config), test func(*testing.T, *network)) {
	t.Parallel()
	for _, version := range []int{consortium.RuleVersion1, consortium.RuleVersion2, consortium.RuleVersion3} {
		t.Run(fmt.Sprint("rule version ", version), func(t *testing.T) {
			runWithConfig(t, 4, func(config *consortium.Config) {
				setLocalLimits(config)
				config.SetRuleVersion(version)
				configure(config)
			}, test)
		})
	}
}

// proposeOwnBatches makes company 0 propose, in view 0, a block of batchCount of
// its own batches, each of transactionCount small transactions.
func proposeOwnBatches(n *network, slot uint64, batchCount, transactionCount int) {
	block := ledger.Block{Time: wallEpoch.Add(n.now).UnixMilli()}
	for offset := range uint64(batchCount) {
		number := (slot-1)*uint64(batchCount) + offset + 1
		block.Batches = append(block.Batches, n.companies[0].signBatch(number, transactionCount, 0))
	}
	n.companies[0].injectProposal(slot, block)
}

func TestLargePayloadsCountTowardTheQuota(t *testing.T) {
	runWithQuota(t, 1000, func(t *testing.T, n *network) {
		origin := n.companies[2]
		for index := range 40 {
			origin.submitPayloads(fmt.Appendf(nil, "%064000d", index))
		}
		n.runFor(3 * time.Second)
		expectedCount := 8 // Each takes 500 transactions of quota.
		if n.Config.HasRuleVersion(consortium.RuleVersion2) {
			expectedCount = 16 // Each costs 250 standard ones.
		}
		require.InDelta(t, expectedCount, len(origin.latencies), 1, "3 s at the quota and 1 s of burst")
		n.requireSettled(20 * time.Second)
		n.requireView(0)
	})
}

func TestSmallBatchesCountTowardTheQuota(t *testing.T) {
	runWithQuota(t, 1_000_000, func(t *testing.T, n *network) {
		origin := n.companies[2]
		for range 8000 {
			origin.submit(1)
		}
		n.runFor(300 * time.Millisecond)
		require.InDelta(t, 6500, len(origin.latencies), 300, "0.3 s at 5,000 batches a second and 1 s of burst")
		n.requireSettled(time.Second)
		n.requireView(0)
	})
}

func TestProposerThatExceedsItsOwnQuotaIsReplaced(t *testing.T) {
	runWithQuota(t, 1000, func(t *testing.T, n *network) {
		n.filter = func(_, to int, message wire.Message) bool { return to != 0 || message.Kind != wire.KindBatch }
		for slot := uint64(1); slot <= 20; slot++ {
			proposeOwnBatches(n, slot, 1, 500)
			n.runLoad(50*time.Millisecond, 50*time.Millisecond, 2)
		}
		n.requireView(1)
		require.Less(t, n.companies[1].progress.Executed.Size, uint64(5000))
	})
}

// No honest batch waits, so no view change limits what the proposer orders.
func TestVotersLimitAProposerToItsOwnQuota(t *testing.T) {
	// From rule version 2 on, these small transactions cost less than a standard one.
	const maxSizeByCost = 5000 * consortium.StandardCost / contract.DefaultCost
	for version, maxSize := range map[int]uint64{1: 5000, 2: maxSizeByCost, 3: maxSizeByCost} {
		configure := func(config *consortium.Config) {
			setLocalLimits(config)
			config.SetRuleVersion(version)
			config.Members[0].Quota = 1000
		}
		t.Run(fmt.Sprint("rule version ", version), func(t *testing.T) {
			runWithConfig(t, 4, configure, func(t *testing.T, n *network) {
				n.runFor(time.Second)
				for slot := uint64(1); slot <= 20; slot++ {
					proposeOwnBatches(n, slot, 1, 500)
					n.runFor(50 * time.Millisecond)
				}
				require.Greater(t, n.companies[1].progress.Executed.Size, uint64(1000))
				require.Less(t, n.companies[1].progress.Executed.Size, maxSize)
			})
		})
	}
}

func TestBlockOfTooManyTransactionsGetsNoVote(t *testing.T) {
	runWithQuota(t, 0, func(t *testing.T, n *network) {
		proposeOwnBatches(n, 1, 15, ledger.MaxBatchTransactionCount)
		n.runFor(250 * time.Millisecond)
		require.Zero(t, n.companies[1].progress.Executed.Slot)
		require.EqualValues(t, 1, n.companies[1].core.GetStatus().Companies[0].ViolationCount)
	})
}

// Execution is the limit, at 125,000 transactions a second, and one origin has 1 s of it waiting.
func TestBulkLoadTakesOnlySpareCapacity(t *testing.T) {
	slowtest.SkipIfShort(t)
	const entryDuration, batchCount, batchSize = 8 * time.Microsecond, 250, 500
	runOnEngines(t, 9, func(t *testing.T, n *network) {
		n.runFor(time.Second)
		for _, c := range n.companies {
			c.entryDuration = entryDuration
		}
		for range batchCount {
			n.companies[1].submitPayloads(n.companies[1].makeHandoffs(batchSize)...)
		}
		n.runLoad(batchCount*batchSize*entryDuration, 20*time.Millisecond, 5)
		n.requireSettled(100 * time.Millisecond)
		n.requireView(0)
		// The limit at most doubles in one step, so the queue stays below twice its target of 50 ms.
		require.Less(t, slices.Max(n.companies[5].latencies), 125*time.Millisecond)
	})
}

func TestSpareCapacityFillsLongLinks(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.delay = 90 * time.Millisecond
		n.runFor(time.Second)
		n.offerHandoffs(2*time.Second, 20_000, 1)
		n.takeMaxLatency()
		n.offerHandoffs(time.Second, 20_000, 1)
		require.Less(t, n.takeMaxLatency(), 5*n.delay+50*time.Millisecond)
	})
}

func TestCostlyTransactionsUseMoreQuota(t *testing.T) {
	configure := func(config *consortium.Config) { config.Limits.Quota = 1000 }
	runWithConfig(t, 4, configure, func(t *testing.T, n *network) {
		n.runFor(time.Second)
		origin := n.companies[2]
		for index := range 100 {
			origin.submitPayloads(fmt.Appendf(nil, "%0*d", 100*consortium.StandardCost-contract.DefaultCost, index))
		}
		n.runFor(3 * time.Second)
		require.InDelta(t, 40, len(origin.latencies), 1, "3 s at the quota and 1 s of burst")
		require.Contains(t, origin.core.GetStatus().StallCause, "exceeds its quota of 1000")
		n.requireSettled(7 * time.Second)
		n.requireView(0)
	})
}

func TestGovernanceDoesNotWaitForTheDebtOfABulkLoad(t *testing.T) {
	configure := func(config *consortium.Config) { config.Limits.Quota = 100 }
	runWithConfig(t, 4, configure, func(t *testing.T, n *network) {
		origin := n.companies[2]
		origin.submitPayloads(origin.makeHandoffs(5000)...)
		n.requireSettled(time.Second)
		origin.contractName = "governance"
		origin.submit(1)
		n.requireSettled(50 * time.Millisecond)
		origin.contractName = "test"
		origin.submit(1)
		n.runFor(10 * time.Second)
		require.NotEmpty(t, origin.pending)
		n.requireView(0)
	})
}

func TestRestartedProposerLearnsTheDebtsThatHonestMembersReport(t *testing.T) {
	configure := func(config *consortium.Config) { config.Limits.Quota = 100 }
	runWithConfig(t, 4, configure, func(t *testing.T, n *network) {
		origin := n.companies[2]
		origin.submitPayloads(origin.makeHandoffs(5000)...)
		n.requireSettled(time.Second)
		origin.submit(1)
		n.companies[0].startAgent()
		n.runLoad(10*time.Second, time.Second, 1)
		require.NotEmpty(t, origin.pending)
		n.requireView(0)
		n.requireSettled(2 * time.Minute)

		n.companies[0].startAgent()
		n.runFor(10 * time.Millisecond)
		falseDebts := slices.Repeat([]wire.QuotaDebt{{Ordinary: time.Hour, Control: time.Hour}}, len(n.companies))
		for range 2 {
			n.companies[3].injectMessage(0, wire.KindQuotaDebts, wire.EncodeQuotaDebts(falseDebts))
		}
		n.companies[1].submit(1)
		n.requireSettled(100 * time.Millisecond)
	})
}

func (n *network) measureApprovalBehindLargeBatches() time.Duration {
	origin := n.companies[2]
	for range 2 {
		origin.submitPayloads(origin.makeHandoffs(10_000)...)
	}
	n.runFor(100 * time.Millisecond)
	origin.contractName = "governance"
	origin.submit(1)
	n.requireSettled(time.Minute)
	return origin.latencies[len(origin.latencies)-1]
}

func TestApprovalDoesNotWaitForAVoterThatIsDown(t *testing.T) {
	runWithConfig(t, 4, func(*consortium.Config) {}, func(t *testing.T, n *network) {
		n.companies[3].stopAgent()
		require.Less(t, n.measureApprovalBehindLargeBatches(), time.Second)
	})
}

func TestControlBatchesDoNotLiftTheByteQuota(t *testing.T) {
	slowtest.SkipIfShort(t)
	const payloadCount, payloadBytes, duration = 32, 64_000, 20 * time.Second
	configure := func(config *consortium.Config) {
		config.Limits = consortium.Limits{Quota: consortium.DefaultQuota, LinkMbitPerSecond: 32}
	}
	runWithConfig(t, 4, configure, func(t *testing.T, n *network) {
		n.companies[3].stopAgent()
		origin, byteQuota := n.companies[2], n.Config.GetByteQuota(&n.Config.Members[2])
		maxBytes := payloadCount*payloadBytes + byteQuota*int64(1+duration.Seconds()) // one batch and the burst
		var orderedBytes int64
		for endAt := n.now + duration; n.now < endAt; orderedBytes += payloadCount * payloadBytes {
			require.Less(t, orderedBytes, maxBytes)
			origin.contractName = "test"
			var payloads [][]byte
			for index := range int64(payloadCount) {
				payloads = append(payloads, fmt.Appendf(nil, "%0*d", payloadBytes, orderedBytes+index))
			}
			origin.submitPayloads(payloads...)
			origin.contractName = "governance"
			origin.submit(1)
			n.requireSettled(time.Minute)
		}
		n.requireView(0)
		approvalLatency := origin.latencies[len(origin.latencies)-1]
		require.Less(t, approvalLatency, 3*time.Second)
	})
}

func TestApprovalOvertakesABatchThatAConnectedVoterDoesNotAcknowledge(t *testing.T) {
	runWithConfig(t, 4, func(*consortium.Config) {}, func(t *testing.T, n *network) {
		n.companies[3].isFaulty = true
		n.filter = func(from, _ int, message wire.Message) bool {
			return from != 3 || message.Kind != wire.KindAcknowledgement
		}
		require.Less(t, n.measureApprovalBehindLargeBatches(), 3*time.Second)
	})
}

// The leader holds ordinary requests by this figure, and a relay its attachments.
func TestQuotaDebtIncludesTheBatchesThatWaitForIt(t *testing.T) {
	runWithConfig(t, 4, func(config *consortium.Config) { config.Limits.Quota = 100 }, func(t *testing.T, n *network) {
		origin := n.companies[1]
		for range 2 {
			origin.submitPayloads(origin.makeHandoffs(1000)...)
			n.runFor(time.Second)
		}
		status := origin.core.GetStatus()
		require.Equal(t, 1, status.PendingBatchCount)
		require.Len(t, origin.latencies, 1)
		n.requireSettled(time.Minute)
		require.Greater(t, status.QuotaDebt, origin.latencies[1]+2*time.Second)
	})
}

func TestQuotaDebtFallsDuringAnOutage(t *testing.T) {
	runWithConfig(t, 4, func(*consortium.Config) {}, func(t *testing.T, n *network) {
		n.stopAgents(2, 3)
		origin := n.companies[1]
		for range 20 {
			origin.submitPayloads(origin.makeHandoffs(3000)...)
			n.runFor(time.Second)
		}
		require.Equal(t, 20, origin.core.GetStatus().PendingBatchCount)
		require.Zero(t, origin.core.GetStatus().QuotaDebt)
	})
}

func TestQuotaDebtStaysLowAfterARestartInAnOutage(t *testing.T) {
	runWithConfig(t, 4, func(*consortium.Config) {}, func(t *testing.T, n *network) {
		n.stopAgents(2, 3)
		origin := n.companies[1]
		for range 20 {
			origin.submitPayloads(origin.makeHandoffs(3000)...)
			n.runFor(time.Second)
		}
		origin.stopAgent()
		origin.startAgent()
		n.runFor(time.Second)
		status := origin.core.GetStatus()
		require.Equal(t, 20, status.PendingBatchCount)
		require.Zero(t, status.QuotaDebt)
	})
}

// The leader would otherwise log another ordinary batch, behind which its governance waits.
func TestQuotaDebtOfACostlyBatchOutlastsARestartInAnOutage(t *testing.T) {
	runWithVersionAndQuota(t, consortium.RuleVersion5, 100, func(t *testing.T, n *network) {
		n.stopAgents(2, 3)
		origin := n.companies[1]
		origin.submitPayloads(origin.makeHandoffs(3000)...)
		origin.contractName = "governance"
		origin.submit(1)
		n.runFor(time.Second)
		expected := origin.core.GetStatus().QuotaDebt
		require.Greater(t, expected, 20*time.Second)
		origin.startAgent()
		n.runFor(time.Second)
		require.InDelta(t, expected, origin.core.GetStatus().QuotaDebt, float64(time.Second))
	})
}

// measureApprovalAfterOutage needs a quota of 100.
func (n *network) measureApprovalAfterOutage() time.Duration {
	n.stopAgents(0, 3)
	origin := n.companies[2]
	for range 25 {
		origin.submitPayloads(origin.makeHandoffs(80)...)
		n.runFor(time.Second)
	}
	require.Zero(n.t, origin.core.GetStatus().QuotaDebt)
	n.companies[0].startAgent()
	n.companies[3].startAgent()
	defer n.requireSettled(time.Minute)
	return origin.measureApproval()
}

func TestApprovalOvertakesTheBacklogOfAnOutage(t *testing.T) {
	runWithVersionAndQuota(t, consortium.RuleVersion5, 100, func(t *testing.T, n *network) {
		latency := n.measureApprovalAfterOutage()
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.Less(t, latency, 5*time.Second) })
	})
}

// measureDebtAfterRestartInOutage needs a quota of 100.
func (n *network) measureDebtAfterRestartInOutage() time.Duration {
	n.stopAgents(0, 3)
	origin := n.companies[1]
	origin.submitPayloads(origin.makeHandoffs(1000)...)
	n.runFor(20 * time.Second)
	require.Zero(n.t, origin.core.GetStatus().QuotaDebt)
	origin.startAgent()
	n.runFor(time.Second)
	return origin.core.GetStatus().QuotaDebt
}

func TestPaidBatchAddsNoQuotaDebtAfterARestartInAnOutage(t *testing.T) {
	runWithVersionAndQuota(t, consortium.RuleVersion5, 100, func(t *testing.T, n *network) {
		debt := n.measureDebtAfterRestartInOutage()
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.Zero(t, debt) })
	})
}
