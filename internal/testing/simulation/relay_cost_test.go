package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
)

// lowQuota covers about 35 registrations a second.
const lowQuota = 100

// runVersion4LowQuotaScenario uses the only rule version in which the voters' quotas limit the cost of a batch.
func runVersion4LowQuotaScenario(t *testing.T, scenario func(*testing.T, *world, *company)) {
	runWithEachCombination(t, func(t *testing.T, options Options) {
		options.RuleVersion, options.Quota = consortium.RuleVersion4, lowQuota
		runScenario(t, options, 4, 1, func(w *world) { scenario(t, w, w.admitParticipants(1)[0]) })
	})
}

func runLowQuotaScenario(t *testing.T, scenario func(*testing.T, *world, *company)) {
	runWithEachParticipantCombination(t, func(t *testing.T, options Options) {
		options.Quota = lowQuota
		runScenario(t, options, 4, 1, func(w *world) { scenario(t, w, w.admitParticipants(1)[0]) })
	})
}

// newVoterCall returns a governance transaction, which costs as much as 64 handoffs.
func (w *world) newVoterCall() ledger.Transaction {
	w.idCount++
	return w.newTransaction(governance.Name,
		governance.Operation{Kind: governance.KindApprove, ID: governance.ProposalID{byte(w.idCount), byte(w.idCount >> 8)}})
}

func TestParticipantRefusesARequestThatWouldBlockItsRelay(t *testing.T) {
	runVersion4LowQuotaScenario(t, func(t *testing.T, w *world, participant *company) {
		for _, transactions := range [][]ledger.Transaction{
			w.newRegistrations(1000), slices.Repeat([]ledger.Transaction{w.newVoterCall()}, 4),
		} {
			costly := service.Request{ID: "costly", Transactions: transactions}
			err := participant.nodes[0].process.service.Submit(costly, callTimeout, func(service.Response, error) {})
			require.ErrorIs(t, err, service.ErrInvalid)
			require.ErrorContains(t, err, "limit 200 ")
		}
	})
}

func TestConcurrentRequestsOfAParticipantFormNoBatchThatRelaysRefuse(t *testing.T) {
	runVersion4LowQuotaScenario(t, func(t *testing.T, w *world, participant *company) {
		w.observeMessages(func(from, _ *company, message wire.Message) {
			if from == participant && message.Kind == wire.KindBatch {
				batch, err := wire.DecodeBatch(message.Body)
				require.NoError(t, err)
				require.LessOrEqual(t, batch.TransactionCount, 3)
			}
		})
		for range 8 {
			w.submitRequest(participant, w.newVoterCall())
		}
		w.waitUntil(time.Minute, "all requests have a result", func() bool { return w.unansweredCount == 0 })
	})
}

func TestRelayedBatchDoesNotMakeGovernanceWaitForTheQuota(t *testing.T) {
	// With a delay of 0, the attachment arrives while the log commits the costly request.
	for _, delay := range []time.Duration{0, time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			runLowQuotaScenario(t, func(t *testing.T, w *world, participant *company) {
				voters := w.companies[:4]
				w.leavingName = participant.name // Its request waits for the debts.
				for _, voter := range voters {
					for _, node := range voter.nodes {
						node.diskDelay = 20 * time.Millisecond
					}
					w.submitRequest(voter, w.newRegistrations(1000)...)
				}
				w.runFor(delay)
				relayed := w.submitRequest(participant, w.newRegistration())
				w.runFor(2 * time.Second)
				for _, voter := range voters {
					w.submitRequest(voter, w.newVoterCall())
				}
				w.waitUntil(2*time.Second, "the approvals have a result", func() bool { return w.unansweredCount == 0 })
				w.waitUntil(time.Minute, "the relayed request has a result", func() bool { return relayed.isAnswered })
			})
		})
	}
}

func TestOneRelayTakesTheLargeBatchOfADemotedVoterWhileAVoterIsDown(t *testing.T) {
	runParticipantScenario(t, 5, func(t *testing.T, w *world, _ *company) {
		demoted := w.companies[4]
		w.leavingName, demoted.isMuted = demoted.name, true
		submitted := w.submitRequest(demoted, w.newRegistrations(10_000)...)
		w.runFor(100 * time.Millisecond)
		w.enactChange(governance.Change{Demote: []string{demoted.name}})
		w.companies[3].nodes[0].killProcess()
		w.runFor(2 * time.Second)
		relays := map[*company]bool{}
		w.observeMessages(func(from, to *company, message wire.Message) {
			if from == demoted && message.Kind == wire.KindBatch && !demoted.isMuted {
				relays[to] = true
			}
		})
		demoted.isMuted = false
		w.waitUntil(time.Minute, "the large request has a result", func() bool { return submitted.isAnswered })
		require.Len(t, relays, 1)
	})
}

func TestEachNodeOfARemovedParticipantAnswersItsLastRequest(t *testing.T) {
	runWithEachParticipantCombination(t, func(t *testing.T, options Options) {
		runScenario(t, options, 4, 1, func(w *world) {
			participant := w.admitParticipants(3)[0]
			w.commitRequest(participant, w.newRegistration())
			isCutOff := true
			w.frameFilters = append(w.frameFilters,
				func(_, to *node, _ []wire.Message) bool { return !isCutOff || to.company != participant })
			w.leavingName = participant.name
			last := w.newRequest(participant, w.newRegistration())
			participant.findLeader().submitRequest(last)
			w.runFor(time.Second)
			removal := governance.Change{Remove: []string{w.leavingName}}
			w.approveChange(w.genesis.Config.WithParticipants(w.participants), removal)
			w.waitForResults()
			w.commitRequest(w.companies[0], w.newRegistration())
			isCutOff = false
			w.runFor(settleTimeout)
			for _, node := range participant.nodes {
				progress := node.process.service.GetProgress()
				require.Equal(t, consortium.ParticipantRemoved, progress.Keyring.Config.Participants.Find(participant.name).Status)
				require.Equal(t, progress.Applied.Size, node.process.service.GetCertifiedSize(progress), node.name)
			}
		})
	})
}

func TestVotersAtTheirQuotasStillRelay(t *testing.T) {
	runLowQuotaScenario(t, func(_ *testing.T, w *world, participant *company) {
		// Each request takes several seconds of the quota, and follows the outcome of the last.
		requests := make([]*request, 4)
		runLoadUntil := func(isDone func() bool) {
			w.waitUntil(30*time.Second, "the load can end", func() bool {
				for index, last := range requests {
					if last == nil || last.isAnswered {
						requests[index] = w.submitRequest(w.companies[index], w.newCostlyTransactions(500)...)
					}
				}
				return isDone()
			})
		}
		startedAt := w.now
		runLoadUntil(func() bool { return w.now > startedAt+5*time.Second })
		relayed := w.submitRequest(participant, w.newRegistration())
		runLoadUntil(func() bool { return relayed.isAnswered })
		w.waitUntil(time.Minute, "the load has its results", func() bool { return w.unansweredCount == 0 })
	})
}

// newCostlyTransactions returns movements, which cost the same with and without the contracts' cost model.
func (w *world) newCostlyTransactions(count int) (transactions []ledger.Transaction) {
	for range count {
		transactions = append(transactions,
			w.newCustodyTransaction(custody.Operation{Kind: custody.KindMovement, Container: formatContainer(0)}))
	}
	return transactions
}

func TestLargeBatchOfADemotedVoterDelaysNoRelayWhileAVoterIsDown(t *testing.T) {
	t.Parallel()
	runScenario(t, getOptions(t, *firstSeed), 5, 1, func(w *world) {
		demoted := w.companies[4]
		w.leavingName, demoted.isMuted = demoted.name, true
		var transactions []ledger.Transaction
		for index := range 2000 {
			remark := fmt.Sprint(strings.Repeat(" ", 900), uniqueMarker, 1_000_000+index)
			transactions = append(transactions, w.newTransaction(custody.Name,
				custody.Operation{Kind: custody.KindMovement, Container: formatContainer(0), Event: custody.Event{Remark: remark}}))
		}
		w.submitRequest(demoted, transactions...)
		w.runFor(100 * time.Millisecond)
		w.enactChange(governance.Change{Demote: []string{demoted.name}})
		w.companies[3].nodes[0].killProcess()
		w.runFor(2 * time.Second)
		isSent := false
		w.observeMessages(func(from, _ *company, message wire.Message) {
			isSent = isSent || from == demoted && message.Kind == wire.KindBatch
		})
		demoted.isMuted = false
		w.waitUntil(time.Minute, "the large batch is sent", func() bool { return isSent })
		w.runFor(100 * time.Millisecond)
		for _, voter := range w.companies[:3] {
			w.submitRequest(voter, w.newRegistration())
		}
		w.waitUntil(2*time.Second, "the voters have their results", func() bool { return w.unansweredCount == 0 })
		require.Greater(t, len(w.shared.entries), len(transactions))
	})
}
