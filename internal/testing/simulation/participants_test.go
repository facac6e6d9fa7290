package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/slowtest"
)

var participantCount = flag.Int("participants", 100, "number of participants in TestManyParticipants")

// runUnderParticipantRules runs test under each rule version that has participants.
func runUnderParticipantRules(t *testing.T, test func(t *testing.T, ruleVersion int)) {
	for version := consortium.RuleVersion4; version <= consortium.LatestRuleVersion; version++ {
		t.Run(fmt.Sprint("version", version), func(t *testing.T) { test(t, version) })
	}
}

// runWithEachParticipantCombination is runWithEachCombination under each rule version that has participants.
func runWithEachParticipantCombination(t *testing.T, test func(*testing.T, Options)) {
	t.Parallel()
	runUnderParticipantRules(t, func(t *testing.T, ruleVersion int) {
		runWithEachCombination(t, func(t *testing.T, options Options) {
			options.RuleVersion = ruleVersion
			test(t, options)
		})
	})
}

func TestParticipantSeeds(t *testing.T) {
	runUnderParticipantRules(t, func(t *testing.T, ruleVersion int) {
		runSeeds(t, func(options Options) (Result, error) {
			options.RuleVersion = ruleVersion
			return RunWithParticipants(options)
		})
	})
}

// runParticipantScenario runs scenario with voterCount voters and one participant.
func runParticipantScenario(t *testing.T, voterCount int, scenario func(*testing.T, *world, *company)) {
	runWithEachParticipantCombination(t, func(t *testing.T, options Options) {
		runScenario(t, options, voterCount, 1, func(w *world) {
			participant := w.admitParticipants(1)[0]
			w.commitRequest(participant, w.newRegistration())
			scenario(t, w, participant)
		})
	})
}

// observeMessages calls observe for each message between companies from now on.
func (w *world) observeMessages(observe func(from, to *company, message wire.Message)) {
	w.frameFilters = append(w.frameFilters, func(from, to *node, messages []wire.Message) bool {
		for _, message := range messages {
			observe(from.company, to.company, message)
		}
		return true
	})
}

func (w *world) findPrimary(participant *company) (primary *company) {
	var recipient *company
	w.observeMessages(func(from, to *company, message wire.Message) {
		if from == participant && message.Kind == wire.KindBatch {
			recipient = to
		}
	})
	w.commitRequest(participant, w.newRegistration())
	return recipient
}

func (w *world) measureCommit(origin *company) time.Duration {
	startedAt := w.now
	w.commitRequest(origin, w.newRegistration())
	return w.now - startedAt
}

func (w *world) newRegistrations(count int) (transactions []ledger.Transaction) {
	for range count {
		transactions = append(transactions, w.newRegistration())
	}
	return transactions
}

func TestParticipantFindsAndKeepsTheOnlyHonestRelay(t *testing.T) {
	runParticipantScenario(t, 9, func(t *testing.T, w *world, participant *company) {
		voters := w.companies[:9]
		honest := voters[(slices.Index(voters, w.findPrimary(participant))+1)%len(voters)]
		for _, voter := range voters {
			if voter != honest {
				voter.behavior.Modes = []string{"censor-relay"}
			}
		}
		for range 2 * len(voters) {
			w.submitRequest(participant, w.newRegistration())
			w.waitUntil(progressTimeout, "the request has a result", func() bool { return w.unansweredCount == 0 })
			w.runFor(100 * time.Millisecond)
		}
		require.Less(t, w.measureCommit(participant), 100*time.Millisecond)
	})
}

func TestBatchThatOvertakesALostOneStillCommits(t *testing.T) {
	runParticipantScenario(t, 4, func(_ *testing.T, w *world, participant *company) {
		participant.isMuted = true
		w.submitRequest(participant, w.newRegistration())
		w.runFor(50 * time.Millisecond)
		participant.isMuted = false
		w.commitRequest(participant, w.newRegistration())
	})
}

func TestParticipantResendsThroughoutALongOutage(t *testing.T) {
	runParticipantScenario(t, 4, func(_ *testing.T, w *world, participant *company) {
		participant.isMuted = true
		w.submitRequest(participant, w.newRegistration())
		w.runFor(time.Minute)
		participant.isMuted = false
		w.waitForResults()
	})
}

func TestIdleParticipantLeavesAPrimaryThatWithholdsEntries(t *testing.T) {
	runParticipantScenario(t, 4, func(t *testing.T, w *world, participant *company) {
		primary := w.findPrimary(participant)
		primary.behavior.Modes = []string{"censor-relay"}
		for range 2 { // The first slot can answer an earlier subscription.
			w.commitRequest(primary, w.newRegistration())
			w.waitUntil(settleTimeout, "the participant has every entry", func() bool {
				return participant.nodes[0].process.progress.Certificate.Size == uint64(len(w.shared.entries))
			})
		}
		require.Less(t, w.measureCommit(participant), 100*time.Millisecond)
	})
}

func TestParticipantStaysWithinItsQuotasAndTheAttachmentLimit(t *testing.T) {
	runParticipantScenario(t, 4, func(t *testing.T, w *world, participant *company) {
		sendCounts := map[uint64]int{}
		w.observeMessages(func(from, _ *company, message wire.Message) {
			if from == participant && message.Kind == wire.KindBatch {
				batch, err := wire.DecodeBatch(message.Body)
				require.NoError(t, err)
				require.LessOrEqual(t, batch.GetAttachedBytes(), ledger.MaxParticipantBatchBytes)
				sendCounts[batch.Number]++
				require.Equal(t, 1, sendCounts[batch.Number], "execution has skipped batch %d", batch.Number)
			}
		})
		for range 200 {
			w.submitRequest(participant, w.newRegistration())
			w.runFor(20 * time.Millisecond)
		}
		w.waitForResults()

		oversized := service.Request{ID: "oversized", Transactions: w.newRegistrations(4000)}
		require.ErrorContains(t, participant.nodes[0].process.service.Submit(oversized, callTimeout, nil),
			"for a shared request of a participant")
	})
}

func TestDemotedVoterCommitsABatchAboveTheAttachmentLimit(t *testing.T) {
	runParticipantScenario(t, 5, func(t *testing.T, w *world, _ *company) {
		demoted := w.companies[4]
		w.leavingName = demoted.name // Its later requests wait for the quota.
		demoted.isMuted = true
		submitted := w.submitRequest(demoted, w.newRegistrations(4000)...)
		w.runFor(100 * time.Millisecond)
		require.Greater(t, demoted.nodes[0].process.progress.OutboxBytes, ledger.MaxParticipantBatchBytes)
		w.approveChange(w.genesis.Config.WithParticipants(w.participants), governance.Change{Demote: []string{demoted.name}})
		w.submitReadiness(map[readinessKey]bool{})
		w.waitUntil(settleTimeout, "the next epoch starts", func() bool { return len(w.configs) > 1 })
		demoted.isMuted = false
		w.waitUntil(settleTimeout, "the large request has a result", func() bool { return submitted.isAnswered })
	})
}

func TestRemovedParticipantGetsNoLaterEntry(t *testing.T) {
	runParticipantScenario(t, 4, func(t *testing.T, w *world, participant *company) {
		participant.nodes[0].killProcess()
		w.leavingName = participant.name
		w.approveChange(w.genesis.Config.WithParticipants(w.participants), governance.Change{Remove: []string{w.leavingName}})
		w.waitForResults()
		removalSize := w.participants.Find(participant.name).Version + 1
		w.commitRequest(w.companies[0], w.newRegistration())
		for w.shared.entries[removalSize].Kind != ledger.KindSlotHeader {
			removalSize++
		}
		participant.nodes[0].startProcess()
		w.runFor(settleTimeout)
		require.Equal(t, removalSize, participant.nodes[0].process.progress.Applied.Size)
	})
}

// A third of the participants flood, and two voters censor. The others write once in each round.
func TestManyParticipants(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runUnderParticipantRules(t, runManyParticipants)
}

func runManyParticipants(t *testing.T, ruleVersion int) {
	t.Parallel()
	options := getOptions(t, *firstSeed)
	options.RuleVersion = ruleVersion
	runScenario(t, options, 9, 1, func(w *world) {
		participants := w.admitParticipants(slices.Repeat([]int{1}, *participantCount)...)
		flooders, honest := participants[:len(participants)/3], participants[len(participants)/3:]
		for _, flooder := range flooders {
			flooder.nodes[0].killProcess()
			flooder.isFaulty, flooder.behavior.Modes = true, []string{"flood"}
			flooder.nodes[0].startProcess()
		}
		for _, censor := range w.companies[:2] {
			censor.behavior.Modes = []string{"censor-relay"}
		}
		runRound := func() {
			for _, participant := range participants {
				w.schedule(w.drawDuration(0, time.Second), func() { w.submitRequest(participant, w.newRegistration()) })
			}
			w.runFor(time.Second)
		}
		for range 3 { // The participants leave the censors.
			runRound()
			w.waitForResults()
		}
		runRound()
		endedAt := w.now
		w.submitRequest(w.companies[2], w.newRegistration())
		w.waitForResults()
		require.Less(t, w.now-endedAt, 250*time.Millisecond)
		t.Logf("%d honest participants: the last result took %s; %d slots", len(honest), w.now-endedAt, len(w.checkpoints))
	})
}
