package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/ledger"
)

const wrongClockOffset = 48 * time.Hour

// commitTransaction submits transaction as origin, and returns its shared entry.
func (w *world) commitTransaction(origin *company, transaction ledger.Transaction) ledger.Entry {
	w.commitRequest(origin, transaction)
	for _, entry := range slices.Backward(w.shared.entries) {
		if entry.Origin == origin.name && slices.Equal(entry.Transaction.Payload, transaction.Payload) {
			return entry
		}
	}
	w.fail("the %s transaction of %s has no shared entry", transaction.Contract, origin.name)
	return ledger.Entry{}
}

// runWithWrongClocks commits a transaction while every clock is ahead, and corrects them after 10 s.
func (w *world) runWithWrongClocks() {
	for _, offset := range []time.Duration{wrongClockOffset, 0} {
		for _, node := range w.listNodes() {
			node.clockOffset = offset
		}
		w.commitRequest(w.companies[2], w.newRegistration())
		w.runFor(10 * time.Second)
	}
}

// measureSharedTimeOffset returns how far the commit time of a new transaction is ahead of the true time.
func (w *world) measureSharedTimeOffset() time.Duration {
	entry := w.commitTransaction(w.companies[2], w.newRegistration())
	return time.UnixMilli(entry.Time).Sub(startTime.Add(w.now)).Round(time.Hour)
}

func TestCommonClockStepLeavesNoTrace(t *testing.T) {
	runWithEachCombination(t, func(t *testing.T, options Options) {
		options.FiltersClockSteps = true
		runScenario(t, options, 4, 3, func(w *world) {
			w.runWithWrongClocks()
			require.Zero(t, w.measureSharedTimeOffset())
		})
	})
}

func TestGovernanceCorrectsASharedTimeThatIsAhead(t *testing.T) {
	runWithEachCombination(t, func(t *testing.T, options Options) {
		runScenario(t, options, 4, 3, func(w *world) {
			w.runWithWrongClocks()
			require.Equal(t, wrongClockOffset, w.measureSharedTimeOffset())

			// These exceed the rate limit's burst, while the shared time stands still.
			unknown := w.newTransaction(governance.Name, governance.Operation{Kind: governance.KindApprove})
			for range (governance.Contract{}).GetRateLimit().BurstCount + 1 {
				for _, company := range w.companies[:3] {
					require.Equal(t, governance.CodeUnknownProposal, w.commitTransaction(company, unknown).Outcome.Code)
				}
			}
			change := governance.Change{SharedTime: startTime.Add(w.now).UnixMilli()}
			approval := w.newTransaction(governance.Name,
				governance.Operation{Kind: governance.KindPropose, Change: change})
			for _, company := range w.companies[:3] {
				require.Empty(t, w.commitTransaction(company, approval).Outcome.Code)
			}
			require.Zero(t, w.measureSharedTimeOffset())
		})
	})
}
