package agent_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
)

// runWithVersionAndQuota runs test on four companies that have quota, or the default for 0.
func runWithVersionAndQuota(t *testing.T, ruleVersion, quota int, test func(*testing.T, *network)) {
	configure := func(config *consortium.Config) {
		config.SetRuleVersion(ruleVersion)
		config.Limits.Quota = quota
	}
	runWithConfig(t, 4, configure, func(t *testing.T, n *network) {
		n.runFor(time.Second)
		test(t, n)
	})
}

// measureApproval returns the time until a new governance request of the company is certified.
func (c *company) measureApproval() time.Duration {
	c.contractName = "governance"
	c.submit(1)
	c.contractName = "test"
	approval := c.pending[len(c.pending)-1]
	require.True(c.t, c.runUntil(time.Minute, func() bool {
		return approval.endIndex > 0 && approval.endIndex <= c.certifiedSize
	}))
	return c.now - approval.submittedAt
}

func TestApprovalWaitsBehindNoDataBatch(t *testing.T) {
	submitBatches := func(origin *company, batchCount, handoffCount int) {
		for range batchCount {
			origin.submitPayloads(origin.makeHandoffs(handoffCount)...)
		}
		origin.runFor(100 * time.Millisecond)
	}
	for name, test := range map[string]struct {
		quota        int
		buildBacklog func(origin *company)
	}{
		"quota debt":       {100, func(origin *company) { submitBatches(origin, 3, 1000) }},
		"full send window": {100, func(origin *company) { submitBatches(origin, 1500, 1) }},
		"fetch delay": {0, func(origin *company) {
			origin.companies[3].isFaulty, origin.paddingBytes = true, 300
			origin.filter = func(from, _ int, message wire.Message) bool {
				return from != 3 || message.Kind != wire.KindAcknowledgement
			}
			submitBatches(origin, 1, 10_000)
		}},
		"slow links": {0, func(origin *company) {
			origin.visitLinks(func(l *testLink) { l.BytesPerSecond = 100_000 })
			submitBatches(origin, 2, 5000)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithVersionAndQuota(t, consortium.RuleVersion6, test.quota, func(t *testing.T, n *network) {
				origin := n.companies[2]
				test.buildBacklog(origin)
				require.Less(t, origin.measureApproval(), 150*time.Millisecond)
				require.Greater(t, len(origin.pending), 1, "a data batch still waits")
				n.requireSettled(time.Minute)
				n.requireView(0)
			})
		})
	}
}

func TestApprovalOvertakesTheBacklogOfAnOutageUnderRuleVersion6(t *testing.T) {
	runWithVersionAndQuota(t, consortium.RuleVersion6, 100, func(t *testing.T, n *network) {
		require.Less(t, n.measureApprovalAfterOutage(), time.Second)
	})
}

func TestPaidBatchAddsNoQuotaDebtAfterARestartUnderRuleVersion6(t *testing.T) {
	runWithVersionAndQuota(t, consortium.RuleVersion6, 100, func(t *testing.T, n *network) {
		require.Zero(t, n.measureDebtAfterRestartInOutage())
	})
}

func TestBothSequencesSurviveALeaderChange(t *testing.T) {
	runWithVersionAndQuota(t, consortium.RuleVersion6, 0, func(t *testing.T, n *network) {
		origin := n.companies[2]
		n.stopAgents(0, 3)
		for _, origin.contractName = range []string{"test", "governance", "governance", "test"} {
			origin.submit(1)
			n.runFor(100 * time.Millisecond)
		}
		origin.startAgent()
		n.companies[3].startAgent()
		n.requireSettled(5 * time.Second)
		require.Equal(t, ledger.BatchNumbers{2, ledger.ControlSequence.GetBase() + 2}, origin.progress.MarkedBatchNumbers)
	})
}

func TestProposerThatOmitsControlBatchesIsReplaced(t *testing.T) {
	runWithVersionAndQuota(t, consortium.RuleVersion6, 0, func(t *testing.T, n *network) {
		n.filter = func(_, to int, message wire.Message) bool {
			batch, err := wire.DecodeBatch(message.Body)
			return to != 0 || message.Kind != wire.KindBatch || err != nil || batch.GetSequence() == ledger.DataSequence
		}
		n.companies[0].isFaulty = true
		require.Less(t, n.companies[2].measureApproval(), time.Second)
		n.requireView(1)
	})
}

func TestControlSequenceGivesNoSecondOrdinaryQuota(t *testing.T) {
	const batchCount, payloadBytes = 100, 32 << 10
	for ruleVersion, expectedCount := range map[int]float64{consortium.RuleVersion5: 0, consortium.RuleVersion6: 12} {
		t.Run(fmt.Sprint(ruleVersion), func(t *testing.T) {
			runWithVersionAndQuota(t, ruleVersion, 0, func(t *testing.T, n *network) {
				faulty := n.companies[3]
				faulty.isFaulty = true
				faulty.stopAgent()
				for _, c := range n.companies[:3] {
					for offset := range uint64(batchCount) {
						batch := faulty.signBatch(ledger.ControlSequence.GetBase()+1+offset, 1, payloadBytes)
						frame := wire.EncodeFrame([]wire.Message{{Kind: wire.KindBatch, Body: ledger.AppendBatch(nil, batch)}})
						c.core.Receive(n.now, faulty.name, frame)
					}
				}
				n.runFor(2 * time.Second)
				executed := n.companies[0].progress.Executed
				require.InDelta(t, expectedCount, executed.Size-executed.Slot-1, expectedCount/10, "2 s at 128 KiB and the burst")
			})
		})
	}
}
