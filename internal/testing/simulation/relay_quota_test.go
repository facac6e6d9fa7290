package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// enactChange waits until the epoch of change has started.
func (w *world) enactChange(change governance.Change) {
	current := w.configs[len(w.configs)-1]
	w.approveChange(current.WithParticipants(w.participants), change)
	w.submitReadiness(map[readinessKey]bool{})
	w.waitUntil(settleTimeout, "the next epoch starts", func() bool { return len(w.configs) > int(current.Epoch)+1 })
	w.waitForResults()
}

// measureDelayOfRelays returns how long the voters' own requests take after a costly one of a demoted voter.
func measureDelayOfRelays(t *testing.T, ruleVersion int) (delay time.Duration) {
	options := getOptions(t, *firstSeed)
	options.RuleVersion, options.Quota = ruleVersion, lowQuota
	runScenario(t, options, 5, 1, func(w *world) {
		demoted := w.companies[4]
		w.leavingName, demoted.isMuted = demoted.name, true
		submitted := w.submitRequest(demoted, w.newRegistrations(1000)...)
		w.runFor(100 * time.Millisecond)
		w.enactChange(governance.Change{Demote: []string{demoted.name}})
		demoted.isMuted = false
		w.waitUntil(progressTimeout, "the costly request has a result", func() bool { return submitted.isAnswered })
		startedAt := w.now
		for _, voter := range w.companies[:4] {
			w.submitRequest(voter, w.newRegistration())
		}
		w.waitUntil(time.Minute, "each voter has a result", func() bool { return w.unansweredCount == 0 })
		delay = w.now - startedAt
	})
	return delay
}

func TestCostlyBatchOfADemotedVoterDelaysNoRelay(t *testing.T) {
	t.Parallel()
	require.Less(t, measureDelayOfRelays(t, consortium.RuleVersion5), 2*time.Second)
	delay := measureDelayOfRelays(t, consortium.RuleVersion4)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Less(t, delay, 2*time.Second) })
}

func TestBatchOfAParticipantCommitsAfterTheVotersLowerTheirQuotas(t *testing.T) {
	t.Parallel()
	for _, ruleVersion := range []int{consortium.RuleVersion4, consortium.RuleVersion5} {
		lowerQuotasBelowAPendingBatch(t, ruleVersion)
	}
}

func lowerQuotasBelowAPendingBatch(t *testing.T, ruleVersion int) {
	options := getOptions(t, *firstSeed)
	options.RuleVersion = ruleVersion
	runScenario(t, options, 4, 1, func(w *world) {
		participant := w.admitParticipants(1)[0]
		setQuota := func(quota int) { w.enactChange(governance.Change{Limits: &consortium.Limits{Quota: quota}}) }
		w.leavingName, participant.isMuted = participant.name, true
		submitted := w.submitRequest(participant, w.newRegistrations(1000)...)
		w.runFor(100 * time.Millisecond)
		setQuota(lowQuota)
		participant.isMuted = false
		w.runFor(time.Minute)
		if ruleVersion >= consortium.RuleVersion5 {
			require.True(t, submitted.isAnswered)
			return
		}
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.True(t, submitted.isAnswered) })
		require.Contains(t, participant.nodes[0].process.agent.core.GetStatus().StallCause, "a quota of at least")
		setQuota(consortium.DefaultStandardQuota)
		w.waitUntil(progressTimeout, "the request has a result", func() bool { return submitted.isAnswered })
	})
}
