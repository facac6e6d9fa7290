package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/consensus/bft"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/slowtest"
)

// settleTimeout is the simulated time in which a scenario's requests must finish.
const settleTimeout = 5 * time.Second

func runWithEachCombination(t *testing.T, test func(*testing.T, Options)) {
	t.Parallel()
	for seed := range uint64(4) {
		options := getOptions(t, seed)
		t.Run(describeEngines(options), func(t *testing.T) {
			t.Parallel()
			test(t, options)
		})
	}
}

// runScenario runs scenario on a healthy consortium, and then requires
// progress. Only the company at replicatedIndex has three nodes.
func runScenario(t *testing.T, options Options, memberCount, replicatedIndex int, scenario func(*world)) {
	t.Helper()
	nodeCounts := slices.Repeat([]int{1}, memberCount)
	nodeCounts[replicatedIndex] = 3
	require.NoError(t, runWorld(options, (memberCount+1)/5, nodeCounts, func(w *world) {
		w.waitUntil(settleTimeout, "every node is available", func() bool {
			return !slices.ContainsFunc(w.listNodes(), func(node *node) bool { return !node.process.isAvailable() })
		})
		w.commitRequest(w.companies[0], w.newRegistration())
		w.runFor(time.Second)
		scenario(w)
		w.requireProgress()
	}))
}

func (w *world) waitForResults() {
	w.waitUntil(settleTimeout, "every request has a result", func() bool { return w.unansweredCount == 0 })
}

func (w *world) commitRequest(company *company, transactions ...ledger.Transaction) {
	submitted := w.submitRequest(company, transactions...)
	w.waitUntil(settleTimeout, "a request of "+company.name+" has a result", func() bool { return submitted.isAnswered })
}

func (c *company) findFollower() *node {
	return c.nodes[(slices.Index(c.nodes, c.findLeader())+1)%len(c.nodes)]
}

// Company 0 proposes, company 1 is the origin, and two companies are down.
func TestLeaderDiesAtEachStepWithHandoffsInFlight(t *testing.T) {
	runWithEachCombination(t, func(t *testing.T, options Options) {
		for victimIndex, role := range []string{"proposer", "origin", "voter"} {
			t.Run(role, func(t *testing.T) {
				t.Parallel()
				step := 0
				for runLeaderDeath(t, options, victimIndex, step/2, step%2 == 0) {
					step++
				}
				require.GreaterOrEqual(t, step, 10)
			})
		}
	})
}

// runLeaderDeath kills the victim's leader at its output number outputIndex, a
// record or a frame, which is lost if isLost. It reports whether there was one.
func runLeaderDeath(t *testing.T, options Options, victimIndex, outputIndex int, isLost bool) (isKilled bool) {
	const requestCount, handoffsPerRequest = 2, 400
	runScenario(t, options, 9, victimIndex, func(w *world) {
		origin, leader := w.companies[1], w.companies[victimIndex].findLeader()
		w.companies[7].nodes[0].killProcess()
		w.companies[8].nodes[0].killProcess()
		var registrations, handoffs []ledger.Transaction
		for index := range requestCount * handoffsPerRequest {
			container := formatContainer(100_000 + index)
			registrations = append(registrations,
				w.newCustodyTransaction(custody.Operation{Kind: custody.KindRegister, Container: container}))
			handoffs = append(handoffs,
				w.newCustodyTransaction(custody.Operation{Kind: custody.KindHandoff, Container: container, Company: "company3"}))
		}
		w.commitRequest(origin, registrations...)
		w.runFor(100 * time.Millisecond)

		countOutput := func() {
			if outputIndex--; outputIndex == -1 {
				isKilled = true
				w.schedule(0, leader.killProcess)
			}
		}
		w.shouldDeliverRecord = func(from *node, _ []byte) bool {
			if from == leader {
				countOutput()
			}
			return from != leader || !isKilled || !isLost
		}
		w.frameFilters = append(w.frameFilters, func(from, to *node, messages []wire.Message) bool {
			if from == leader && to.company == w.companies[4] && len(messages) > 0 && messages[0].Kind != wire.KindHeartbeat {
				countOutput()
			}
			return from != leader || !isKilled || !isLost
		})
		for transactions := range slices.Chunk(handoffs, handoffsPerRequest) {
			w.submitRequest(origin, transactions...)
		}
		w.waitForResults()
		require.Equal(t, len(handoffs), w.custody.transferCount)
		w.runFor(100 * time.Millisecond) // The certificate's record follows the acknowledgement.
	})
	return isKilled
}

func TestMoreThanFCompaniesAreUnreachable(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithEachCombination(t, func(t *testing.T, options Options) {
		for _, outage := range []struct {
			memberCount int
			unreachable []int
			duration    time.Duration
		}{{9, []int{0, 4, 5}, 10 * time.Second}, {9, []int{6, 7, 8}, 10 * time.Second}, {4, []int{0, 3}, time.Hour}} {
			runScenario(t, options, outage.memberCount, 1, func(w *world) {
				for _, index := range outage.unreachable {
					w.companies[index].side = 1
				}
				sharedSize := len(w.shared.entries)
				for _, company := range w.companies {
					w.submitRequest(company, w.newRegistration())
				}
				w.runFor(outage.duration)
				for _, company := range w.companies {
					w.commitRequest(company, w.newPut())
				}
				require.Len(t, w.shared.entries, sharedSize)
				require.Equal(t, outage.memberCount, w.unansweredCount)
				w.healPartition()
				w.waitForResults()
			})
		}
	})
}

func TestCompanyLosesItsMajority(t *testing.T) {
	runWithEachCombination(t, func(t *testing.T, options Options) {
		runScenario(t, options, 4, 0, func(w *world) {
			minority := w.companies[0]
			leader := minority.findLeader()
			for _, node := range minority.nodes {
				if node != leader {
					node.killProcess()
				}
			}
			w.submitRequest(minority, w.newPut())
			w.submitRequest(minority, w.newRegistration())
			for _, company := range w.companies[1:] {
				w.commitRequest(company, w.newPut())
				w.commitRequest(company, w.newRegistration())
			}
			w.runFor(10 * time.Second)
			require.Equal(t, 2, w.unansweredCount)
			w.healFaults()
			w.waitForResults()
		})
	})
}

// The old leader is the proposer, and wakes with a batch that its successor has
// ordered. It is cut off from its company, so that it believes that it leads.
func TestPausedLeaderWakesAfterSuccessorVoted(t *testing.T) {
	runWithEachCombination(t, func(t *testing.T, options Options) {
		runScenario(t, options, 4, 0, func(w *world) {
			paused := w.companies[0].findLeader().process
			paused.isPaused, paused.isIsolated = true, true
			w.companies[3].nodes[0].killProcess()
			w.commitRequest(w.companies[1], w.newRegistration())
			w.commitRequest(w.companies[0], w.newPut())
			require.NotNil(t, paused.agent)

			w.frameFilters = append(w.frameFilters, func(from, _ *node, messages []wire.Message) bool {
				require.False(t, from == paused.node &&
					slices.ContainsFunc(messages, isSignedMessage), "the deposed leader sends a signature")
				return true
			})
			paused.startRead()
			paused.resume()
			w.commitRequest(w.companies[2], w.newRegistration())
			w.runFor(5 * time.Second)
			require.Len(t, paused.reads, 1)
			require.Nil(t, paused.agent)
		})
	})
}

func isSignedMessage(message wire.Message) bool {
	return message.Kind == wire.KindShare || hasEngineType[bft.Proposal](message) || hasEngineType[bft.Vote](message) ||
		hasEngineType[bft.ViewChange](message)
}

// watchRecords passes each record of company to shouldDeliver, and returns the list of them.
func (w *world) watchRecords(company *company, shouldDeliver func(*agentlog.Record) bool) *[]*agentlog.Record {
	var records []*agentlog.Record
	w.shouldDeliverRecord = func(from *node, data []byte) bool {
		if from.company != company {
			return true
		}
		record, err := agentlog.DecodeRecord(data)
		w.requireSuccess(err, "decode an agent record")
		records = append(records, record)
		return shouldDeliver(record)
	}
	return &records
}

func isBarrier(record *agentlog.Record) bool { return record.Barrier == 0 }

// To apply, a record that became a no-op is one that never entered the log. The
// vote of company 1 is needed, since company 3 is down.
func TestLaterRecordIsChosenWithoutEarlierOne(t *testing.T) {
	runWithEachCombination(t, func(t *testing.T, options Options) {
		runScenario(t, options, 4, 1, func(w *world) {
			w.companies[3].nodes[0].killProcess()
			var dropped *agentlog.Record
			records := w.watchRecords(w.companies[1], func(record *agentlog.Record) bool {
				if dropped == nil && len(record.Writes) > 0 {
					dropped = record
				}
				return record != dropped
			})
			w.submitRequest(w.companies[0], w.newRegistration())
			w.runFor(20 * time.Millisecond)
			w.submitRequest(w.companies[2], w.newRegistration())
			w.waitForResults()
			next := (*records)[slices.Index(*records, dropped)+1]
			require.Equal(t, dropped.Sequence+1, next.Sequence)
			require.True(t, slices.ContainsFunc(*records, isBarrier), "the agent must restart")
		})
	})
}

// The company log holds proposals during a transfer and appends them after the
// abort. Only if one is dropped must the agent restart.
func TestProposalIsDroppedInAbortedTransfer(t *testing.T) {
	runWithEachCombination(t, func(t *testing.T, options Options) {
		for _, isDropped := range []bool{false, true} {
			runScenario(t, options, 4, 1, func(w *world) {
				company := w.companies[1]
				leader, target := company.findLeader().process, company.findFollower()
				runner := leader.agent
				w.companies[3].nodes[0].killProcess()
				target.isIsolated = true
				leader.submitRequest(w.submitRequest(company, w.newPut()))
				w.runFor(10 * time.Millisecond)
				_, err := leader.log.RequestChange(companylog.Change{
					Kind: companylog.ChangeTransferLeadership, Node: companylog.Member{Name: target.name},
				})
				require.NoError(t, err)

				recordCount, appliedIndex := 0, company.history.appliedIndex
				records := w.watchRecords(company, func(*agentlog.Record) bool {
					recordCount++
					return !isDropped || recordCount > 1
				})
				w.submitRequest(w.companies[0], w.newRegistration())
				w.runFor(600 * time.Millisecond)
				require.Greater(t, recordCount, 1)
				require.Equal(t, appliedIndex, company.history.appliedIndex, "the transfer must be in progress")
				w.waitForResults()
				require.Same(t, runner, leader.agent, "the transfer must abort")
				require.Equal(t, isDropped, slices.ContainsFunc(*records, isBarrier), "whether the agent restarts")
			})
		}
	})
}

func TestSuccessorSendsSameBatchBytes(t *testing.T) {
	runWithEachCombination(t, func(t *testing.T, options Options) {
		runScenario(t, options, 4, 1, func(w *world) {
			origin := w.companies[1]
			for range 4 {
				w.commitRequest(origin, w.newRegistration())
			}
			leader := origin.findLeader()
			fifthBatches := map[*node][]byte{}
			w.frameFilters = append(w.frameFilters, func(from, _ *node, messages []wire.Message) bool {
				for _, message := range messages {
					if batch, _ := wire.DecodeBatch(message.Body); from.company == origin && message.Kind == wire.KindBatch &&
						batch.Number == 5 {
						fifthBatches[from] = message.Body
					}
				}
				return from != leader
			})
			w.submitRequest(origin, w.newRegistration())
			w.waitUntil(settleTimeout, "the leader sends batch 5", func() bool { return len(fifthBatches) == 1 })
			leader.killProcess()
			// New private entries must not change the batch's anchor.
			w.submitRequest(origin, w.newPut())
			w.submitRequest(origin, w.newRegistration())
			w.waitForResults()
			require.Equal(t, fifthBatches[leader], fifthBatches[origin.findLeader()])
		})
	})
}

// The votes for the slot that ends the epoch are lost until later slots are decided.
func TestEpochEndsBelowDecidedSlots(t *testing.T) {
	runWithEachCombination(t, func(t *testing.T, options Options) {
		runScenario(t, options, 4, 1, func(w *world) {
			origin := w.companies[1]
			member, key := consortiumtest.NewMember("rotated")
			origin.keys = append(origin.keys, config.SigningKeyFile{Key: key})
			origin.findLeader().killProcess() // An agent reads its keys when it starts.
			w.runFor(time.Second)
			w.healFaults()
			w.runFor(time.Second)
			change := governance.Change{Update: []governance.Update{{Name: origin.name, SigningKey: member.SigningKey}}}
			approval := w.newTransaction(governance.Name, governance.Operation{Kind: governance.KindPropose, Change: change})
			w.commitRequest(w.companies[0], approval)
			w.commitRequest(w.companies[2], approval)
			w.commitRequest(w.companies[3], approval)
			w.runFor(100 * time.Millisecond)
			var statements []ledger.Transaction
			for _, company := range w.companies[:3] {
				statement, isSigned := w.signReadiness(company)
				require.True(t, isSigned)
				statements = append(statements, statement)
			}
			w.commitRequest(w.companies[0], statements[0])
			w.commitRequest(w.companies[0], statements[1])
			w.runFor(100 * time.Millisecond)

			lastSlot := uint64(len(w.checkpoints)) + 1
			finalKind := map[string]uint8{
				"pbft": uint8(bft.KindCommit), "fastbft": uint8(bft.KindVote),
			}[options.GlobalEngine.Name]
			getFinalVoteSlot := func(message wire.Message) uint64 {
				decoded, _ := bft.DecodeMessage(message.Body)
				if vote, _ := decoded.(bft.Vote); message.Kind == wire.KindEngine && uint8(vote.Kind) == finalKind {
					return vote.Slot
				}
				return 0
			}
			// The slot stays open for longer than the timeout.
			w.shouldDropMessage = func(_ *company, message wire.Message) bool {
				return getFinalVoteSlot(message) == lastSlot || hasEngineType[bft.Complaint](message)
			}
			finalVoters := map[*company]bool{}
			w.frameFilters = append(w.frameFilters, func(from, to *node, messages []wire.Message) bool {
				for _, message := range messages {
					if to.company == w.companies[0] && getFinalVoteSlot(message) == lastSlot+30 {
						finalVoters[from.company] = true
					}
				}
				return true
			})
			w.submitRequest(w.companies[3], statements[2])
			for count := 0; count < 300 && len(finalVoters) < 3; count++ { // Requests can share a slot.
				w.runFor(15 * time.Millisecond)
				w.submitRequest(origin, w.newRegistration())
			}
			w.runFor(20 * time.Millisecond)
			require.Len(t, w.checkpoints, int(lastSlot-1))
			require.Equal(t, 3, len(finalVoters), "later slots must be decided")

			w.shouldDropMessage = nil
			w.waitForResults()
			require.Equal(t, []uint64{0, 1}, []uint64{w.checkpoints[lastSlot].Epoch, w.checkpoints[lastSlot+1].Epoch})
			require.Equal(t, ledger.KindConfiguration, w.shared.entries[w.checkpoints[lastSlot].Size-1].Kind)
		})
	})
}

func TestRestartedFollowerNeverShowsLessThanItAcknowledged(t *testing.T) {
	runWithEachCombination(t, func(t *testing.T, options Options) {
		runScenario(t, options, 4, 1, func(w *world) {
			w.flushPercent = 0
			follower := w.companies[1].findFollower()
			for batchNumber := 1; batchNumber <= 10; batchNumber++ {
				var puts []ledger.Transaction
				for range 100 {
					puts = append(puts, w.newPut())
				}
				submitted := w.newRequest(follower.company, puts...)
				follower.submitRequest(submitted)
				w.waitForResults()
				if batchNumber == 4 {
					follower.process.flushState()
				}
			}
			acknowledgedSize := follower.process.progress.PrivateSize
			follower.killProcess()
			follower.isIsolated = true
			follower.startProcess()
			restarted := follower.process
			require.Equal(t, acknowledgedSize-600, restarted.progress.PrivateSize)
			require.False(t, w.runUntil(3*time.Second, restarted.isAvailable))
			follower.isIsolated = false
			w.waitUntil(settleTimeout, "the follower is available", restarted.isAvailable)
			require.GreaterOrEqual(t, restarted.progress.PrivateSize, acknowledgedSize)
		})
	})
}

func TestCompanyFloodsFutureViewsAndSlots(t *testing.T) {
	runWithEachCombination(t, func(t *testing.T, options Options) {
		runScenario(t, options, 4, 1, func(w *world) {
			byzantineCompany := w.companies[3]
			byzantineCompany.isFaulty, byzantineCompany.behavior.Modes = true, []string{"flood"}
			byzantineCompany.nodes[0].killProcess()
			byzantineCompany.nodes[0].startProcess()
			messageCount := 0
			w.frameFilters = append(w.frameFilters, func(from, _ *node, messages []wire.Message) bool {
				if from.company == byzantineCompany {
					messageCount += len(messages)
				}
				return true
			})
			w.waitUntil(settleTimeout, "the flood starts", func() bool { return messageCount > 10_000 })
			start := w.now
			w.commitRequest(w.companies[1], w.newRegistration())
			require.Less(t, w.now-start, retryInterval, fmt.Sprint("after ", messageCount, " messages"))
			require.Zero(t, w.statistics.HighestView)
			byzantineCompany.behavior.Modes = nil
		})
	})
}
