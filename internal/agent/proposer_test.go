package agent_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/consensus/bft"
	"github.com/nerova-freight/ledger/internal/testing/fault"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/slowtest"
)

// maxPause is the longest that a failed proposer may delay a request.
const maxPause = time.Second

func TestSlowVoterDelaysNobody(t *testing.T) {
	runOnEngines(t, 9, func(t *testing.T, n *network) {
		n.companies[4].linkDelay, n.companies[5].logDelay = 400*time.Millisecond, 400*time.Millisecond
		n.runLoad(4*time.Second, 100*time.Millisecond, 1, 2)
		require.Less(t, n.takeMaxLatency(), 30*time.Millisecond)
		n.requireSettled(3 * time.Second)
		n.requireView(0)
	})
}

func TestSlowProposerIsReplaced(t *testing.T) {
	for name, slowDown := range map[string]func(*company){
		"network": func(c *company) { c.linkDelay = 150 * time.Millisecond },
		"disk":    func(c *company) { c.logDelay = 300 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			runOnEngines(t, 4, func(t *testing.T, n *network) {
				slowDown(n.companies[0])
				n.runLoad(4*time.Second, 50*time.Millisecond, 2, 3)
				n.requireView(1)
				require.Less(t, n.takeMaxLatency(), maxPause)
				n.runLoad(time.Second, 50*time.Millisecond, 2, 3)
				require.Less(t, n.takeMaxLatency(), 30*time.Millisecond)
			})
		})
	}
}

func TestUniformlySlowConsortiumKeepsItsProposer(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.runLoad(time.Second, 50*time.Millisecond, 2, 3)
		for _, c := range n.companies {
			c.logDelay = 250 * time.Millisecond
		}
		n.runLoad(8*time.Second, 50*time.Millisecond, 2, 3)
		n.requireSettled(5 * time.Second)
		n.requireView(0)
	})
}

func TestFailedProposerPausesRequestsBriefly(t *testing.T) {
	for name, fail := range map[string]func(*network){
		"killed": func(n *network) { n.companies[0].stopAgent(); n.companies[1].stopAgent() },
		"silent": func(n *network) { n.setByzantine(fault.Byzantine{Modes: []string{"silent"}}, 0, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			runOnEngines(t, 9, func(t *testing.T, n *network) {
				n.runLoad(500*time.Millisecond, 100*time.Millisecond, 2, 3)
				fail(n)
				n.runLoad(1500*time.Millisecond, 100*time.Millisecond, 2, 3)
				n.requireSettled(time.Second)
				n.requireView(2)
				require.Less(t, n.takeMaxLatency(), time.Second)
			})
		})
	}
}

func TestTwoFaultyProposersInARowDelayRequestsBriefly(t *testing.T) {
	for name, fail := range map[string]func(*network){
		"censor": func(n *network) {
			n.setByzantine(fault.Byzantine{Modes: []string{"censor"}, Victims: []string{"company7"}}, 0, 1)
		},
		"censor and slow": func(n *network) {
			n.setByzantine(fault.Byzantine{Modes: []string{"censor", "slow"}, Victims: []string{"company7"}}, 0, 1)
		},
		"slow": func(n *network) { n.setByzantine(fault.Byzantine{Modes: []string{"slow"}}, 0, 1) },
		"wrong clocks": func(n *network) {
			n.companies[0].clockOffset, n.companies[1].clockOffset = time.Hour, time.Hour
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnEngines(t, 9, func(t *testing.T, n *network) {
				for _, c := range n.companies {
					c.logDelay = 10 * time.Millisecond
				}
				n.runLoad(time.Second, 100*time.Millisecond, 4, 7)
				fail(n)
				n.runLoad(4*time.Second, 50*time.Millisecond, 4, 7)
				n.requireSettled(time.Second)
				n.requireView(2)
				require.Less(t, n.takeMaxLatency(), maxPause)
			})
		})
	}
}

func TestOriginCannotFrameProposer(t *testing.T) {
	t.Run("withholds its batches from the proposer", func(t *testing.T) {
		runOnEngines(t, 4, func(t *testing.T, n *network) {
			n.filter = func(from, to int, message wire.Message) bool {
				return from != 2 || to != 0 || message.Kind != wire.KindBatch
			}
			n.runLoad(6*time.Second, 50*time.Millisecond, 2)
			n.requireSettled(time.Second)
			n.requireView(0)
		})
	})
	t.Run("sends its batches to the proposer only", func(t *testing.T) {
		runOnEngines(t, 4, func(t *testing.T, n *network) {
			n.filter = func(from, to int, message wire.Message) bool {
				return from != 2 || to == 0 || message.Kind != wire.KindBatch
			}
			n.runLoad(2*time.Second, 50*time.Millisecond, 2)
			n.requireSettled(time.Second)
			n.requireView(0)
		})
	})
	t.Run("sends the rest another variant", func(t *testing.T) {
		runOnEngines(t, 4, func(t *testing.T, n *network) {
			n.setByzantine(fault.Byzantine{Modes: []string{"equivocate"}, Victims: []string{"company1", "company3"}}, 2)
			n.filter = func(from, _ int, message wire.Message) bool {
				return from != 2 || message.Kind != wire.KindEngine
			}
			n.runLoad(3*time.Second, 50*time.Millisecond, 1, 2)
			n.requireSettled(time.Second)
			n.requireView(0)
			require.Equal(t, []string{"company2"}, n.listAccused())
		})
	})
	t.Run("sends a batch with an invalid signature", func(t *testing.T) {
		runOnEngines(t, 4, func(t *testing.T, n *network) {
			n.runFor(time.Second)
			n.companies[2].isFaulty = true
			for _, to := range []int{1, 3} {
				n.companies[2].injectMessage(
					to,
					wire.KindBatch,
					ledger.AppendBatch(
						nil,
						ledger.Batch{BatchHeader: ledger.BatchHeader{Origin: "company2", Number: 1}},
					),
				)
			}
			n.runFor(3 * time.Second)
			n.requireView(0)
			require.EqualValues(t, 1, n.companies[1].core.GetStatus().Companies[2].ViolationCount)
		})
	})
}

func TestOriginOverQuotaIsThrottledAlone(t *testing.T) {
	configure := func(config *consortium.Config) { config.Members[2].Quota = 100 }
	runWithEachRuleVersion(t, configure, func(t *testing.T, n *network) {
		greedy := n.companies[2]
		for index := range 100 {
			if !n.Config.HasRuleVersion(consortium.RuleVersion2) {
				greedy.submit(10)
				continue
			}
			payloads := make([][]byte, 10)
			for offset := range payloads {
				payloads[offset] = fmt.Appendf(nil, "%0*d", consortium.StandardCost-contract.DefaultCost, 10*index+offset)
			}
			greedy.submitPayloads(payloads...)
		}
		n.runLoad(3*time.Second, 100*time.Millisecond, 1)
		n.companies[1].startAgent() // A new agent has no record of the quota used so far.
		n.companies[3].startAgent()
		n.runLoad(3*time.Second, 100*time.Millisecond, 1)
		require.InDelta(t, 70, len(greedy.latencies), 3, "6 s at the quota and 1 s of burst")
		require.Less(t, slices.Max(n.companies[1].latencies), 40*time.Millisecond)
		n.requireSettled(4 * time.Second)
		n.requireView(0)
	})
}

func TestBacklogOfOneOriginDoesNotDelayAnother(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		for round := range 200 {
			n.companies[1].submitPayloads(append([]byte{'x', byte(round)}, make([]byte, 60_000)...))
		}
		n.runFor(4 * time.Millisecond)
		n.companies[2].submit(1)
		require.True(t, n.runUntil(time.Second, func() bool { return len(n.companies[2].pending) == 0 }))
		require.Greater(t, len(n.companies[1].pending), 100)
		n.requireSettled(2 * time.Second)
	})
}

func TestViewChangeEmptiesSlotBetweenBatches(t *testing.T) {
	runOnEngines(t, 9, func(t *testing.T, n *network) {
		n.runFor(time.Second)
		n.filter = func(_, _ int, message wire.Message) bool {
			proposal, isProposal := decodeEngineMessage(message).(bft.Proposal)
			return !isProposal || proposal.View > 0 || proposal.Block.Slot != 1
		}
		n.runLoad(40*time.Millisecond, 20*time.Millisecond, 5)
		n.companies[0].stopAgent()
		n.requireSettled(maxPause)
		var numbersBySlot [][]uint64
		for _, entry := range n.companies[3].readSharedEntries() {
			if entry.Kind == ledger.KindSlotHeader {
				numbers := []uint64{}
				for _, header := range entry.Batches {
					numbers = append(numbers, header.Number)
				}
				numbersBySlot = append(numbersBySlot, numbers)
			}
		}
		require.Equal(t, [][]uint64{{}, {}, {1, 2}}, numbersBySlot, "a gap, the skipped batch 2, then both in order")
	})
}

func TestProposerWithFutureClockIsReplaced(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.companies[0].clockOffset = 69 * 365 * 24 * time.Hour
		n.companies[2].submit(1)
		n.requireSettled(3 * time.Second)
		n.requireView(1)
		require.LessOrEqual(t, n.companies[2].progress.SharedTime, wallEpoch.Add(n.now).UnixMilli())
	})
}

func TestStatusReportsARefusedFutureBlockUntilItsSlotIsApplied(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.companies[0].clockOffset = time.Hour
		voter := n.companies[2]
		voter.submit(1)
		require.False(t, voter.core.GetStatus().HasRefusedFutureBlock)
		n.runFor(50 * time.Millisecond)
		require.True(t, voter.core.GetStatus().HasRefusedFutureBlock)
		n.requireSettled(3 * time.Second)
		require.False(t, voter.core.GetStatus().HasRefusedFutureBlock)
	})
}

// proposeEmptyBlocks makes company 0 keep the window of view 0 full of blocks
// that have no batches, in place of its agent's proposals.
func proposeEmptyBlocks(n *network, duration time.Duration) {
	byzantineCompany, slot := n.companies[0], uint64(0)
	byzantineCompany.isFaulty = true
	n.filter = func(_, to int, message wire.Message) bool { return to != 0 || message.Kind != wire.KindBatch }
	voter := n.companies[1]
	for end := n.now + duration; n.now < end && voter.core.GetStatus().View == 0; n.runFor(50 * time.Millisecond) {
		for ; slot < n.companies[1].progress.Certificate.Slot+agent.Window; slot++ {
			byzantineCompany.injectProposal(slot+1, ledger.Block{Time: wallEpoch.Add(n.now).UnixMilli()})
		}
	}
}

func TestProposerOfEmptyBlocksIsReplaced(t *testing.T) {
	for name, requestCount := range map[string]int{"idle": 0, "with a waiting batch": 1} {
		t.Run(name, func(t *testing.T) {
			runOnEngines(t, 4, func(t *testing.T, n *network) {
				n.runFor(time.Second)
				for range requestCount {
					n.companies[2].submit(1)
				}
				proposeEmptyBlocks(n, maxPause)
				n.requireSettled(time.Second)
				n.requireView(1)
			})
		})
	}
}

func TestCensoringProposersAreReplaced(t *testing.T) {
	runOnEngines(t, 9, func(t *testing.T, n *network) {
		n.setByzantine(fault.Byzantine{Modes: []string{"censor"}, Victims: []string{"company7"}}, 0, 1)
		n.runLoad(2*time.Second, 100*time.Millisecond, 4, 7)
		n.requireSettled(time.Second)
		n.requireView(2)
		require.Less(t, slices.Max(n.companies[4].latencies), 50*time.Millisecond)
		require.Less(t, n.takeMaxLatency(), 2*time.Second)
	})
}

func TestProposersJustUnderTimeoutAreReplaced(t *testing.T) {
	runOnEngines(t, 9, func(t *testing.T, n *network) {
		n.setByzantine(fault.Byzantine{Modes: []string{"slow"}}, 0, 1)
		n.runLoad(7*time.Second, 200*time.Millisecond, 4)
		n.requireView(2)
		n.takeMaxLatency()
		n.runLoad(time.Second, 200*time.Millisecond, 4)
		require.Less(t, n.takeMaxLatency(), 30*time.Millisecond)
	})
}

// No proposal arrives for two minutes, so every view fails.
func TestFailedViewsKeepTrafficAndRecoveryTimeBounded(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		messageCount := 0
		n.filter = func(_, _ int, message wire.Message) bool {
			messageCount++
			_, isProposal := decodeEngineMessage(message).(bft.Proposal)
			return !isProposal
		}
		n.companies[2].submit(1)
		n.runFor(20 * time.Second)
		earlyCount := messageCount
		n.runFor(80 * time.Second)
		messageCount = 0
		n.runFor(20 * time.Second)
		require.LessOrEqual(t, messageCount, earlyCount)
		timeout := n.companies[2].core.GetStatus().Timeout
		require.Greater(t, timeout, 20*time.Second, "timeouts grow until a view succeeds")
		n.filter = nil
		n.requireSettled(4 * time.Second)
		n.runLoad(9*timeout, time.Second, 2)
		require.Less(t, n.companies[2].core.GetStatus().Timeout, time.Second, "progress resets the back-off")
	})
}

// The timeout grows beyond the limit on the recovery time, so the limit must hold wherever in a view the fault ends.
func TestRecoveryTimeDoesNotDependOnWhenViewsStopFailing(t *testing.T) {
	for duration := 90 * time.Second; duration <= 150*time.Second; duration += 15 * time.Second {
		t.Run(duration.String(), func(t *testing.T) {
			runOnEngines(t, 4, func(t *testing.T, n *network) {
				n.filter = func(_, _ int, message wire.Message) bool {
					_, isProposal := decodeEngineMessage(message).(bft.Proposal)
					return !isProposal
				}
				n.companies[2].submit(1)
				n.runFor(duration)
				n.filter = nil
				n.requireSettled(4 * time.Second)
			})
		})
	}
}

func TestCompaniesRestartAtEachStepOfViewChange(t *testing.T) {
	for lifetime := range time.Duration(8) {
		t.Run((2 * lifetime * time.Millisecond).String(), func(t *testing.T) {
			runOnEngines(t, 4, func(t *testing.T, n *network) {
				n.runLoad(20*time.Millisecond, 7*time.Millisecond, 2)
				n.companies[0].stopAgent()
				n.companies[2].submit(1)
				require.True(
					t,
					n.runUntil(time.Second, func() bool { return n.companies[1].core.GetStatus().View > 0 }),
				)
				n.runFor(2 * lifetime * time.Millisecond)
				for _, c := range n.companies[1:] {
					c.startAgent()
				}
				n.requireSettled(time.Second)
			})
		})
	}
}
