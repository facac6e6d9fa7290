package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/knownbug"
	"github.com/nerova-freight/ledger/test/slowtest"
)

// offerRegistrations submits a request of transactionCount registrations every 100 ms, and returns how many shared
// entries the chain gained meanwhile.
func (w *world) offerRegistrations(origin *company, duration time.Duration, transactionCount int) int {
	const interval = 100 * time.Millisecond
	firstSize := len(w.shared.entries)
	for range duration / interval {
		transactions := make([]ledger.Transaction, transactionCount)
		for index := range transactions {
			transactions[index] = w.newRegistration()
		}
		w.submitRequest(origin, transactions...)
		w.runFor(interval)
	}
	return len(w.shared.entries) - firstSize
}

func TestOverloadedLinksCommitWhatTheyCarry(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithEachCombination(t, func(t *testing.T, options Options) {
		runScenario(t, options, 4, 0, func(w *world) {
			const windowDuration, registrationBytes = 5 * time.Second, 42
			w.linkLatency, w.linkBytesPerSecond = 80*time.Millisecond, 10_000
			origin := w.companies[2]
			w.offerRegistrations(origin, windowDuration, 60)
			model := origin.findLeader().process.agent.getLink(w.companies[0].name)
			for range 3 {
				firstBytes := model.GetStatus().Classes[link.Payload].SentBytes
				entryCount := w.offerRegistrations(origin, windowDuration, 60)
				sentBytes := model.GetStatus().Classes[link.Payload].SentBytes - firstBytes
				capacityBytes := w.linkBytesPerSecond * int(windowDuration/time.Second)
				require.True(t, origin.findLeader().process.agent.core.GetStatus().Companies[0].IsLinkSaturated)
				require.LessOrEqual(t, int(sentBytes), capacityBytes)
				require.Greater(t, entryCount*registrationBytes, capacityBytes*2/3)
			}
			w.linkBytesPerSecond = 0
			w.waitUntil(3*time.Second, "the backlog has committed", func() bool { return w.unansweredCount == 0 })
			require.Zero(t, w.statistics.HighestView)
		})
	})
}

func TestSlowProcessorsStillReplaceASilentProposer(t *testing.T) {
	runWithEachCombination(t, func(t *testing.T, options Options) {
		for _, stepCost := range []time.Duration{50 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second} {
			require.NoError(t, runWorld(options, 1, slices.Repeat([]int{1}, 4), func(w *world) {
				w.stepCost = stepCost
				w.companies[0].isFaulty, w.companies[0].behavior.Modes = true, []string{"silent"}
				submitted := w.submitRequest(w.companies[2], w.newRegistration())
				w.waitUntil(100*stepCost, "the request has a result", func() bool { return submitted.isAnswered })
			}), "step cost %s", stepCost)
		}
	})
}

// measureMaxPrivateLatency returns the longest of the private writes that origin commits in about three seconds.
func (w *world) measureMaxPrivateLatency(origin *company) (maxLatency time.Duration) {
	for range 60 {
		w.runFor(50 * time.Millisecond)
		startedAt := w.now
		w.commitRequest(origin, w.newPut())
		maxLatency = max(maxLatency, w.now-startedAt)
	}
	return maxLatency
}

// newLargeRequest returns about 3 MB of incompressible custody transactions, which the contract rejects.
func (w *world) newLargeRequest() (transactions []ledger.Transaction) {
	for range 100 {
		payload := make([]byte, 30_000)
		for index := range payload {
			payload[index] = byte(w.random.Uint32())
		}
		transactions = append(transactions, ledger.Transaction{Contract: custody.Name, Payload: payload})
	}
	return transactions
}

// A company stores the other companies' batches in the log that also orders its private writes.
func TestLargeBlocksOfTwoCompaniesRaiseThePrivateLatencyByAtMostAFifth(t *testing.T) {
	t.Parallel()
	runScenario(t, getOptions(t, *firstSeed), 4, 1, func(w *world) {
		w.logByteCost = 90 * time.Nanosecond // 45 nodes share a disk of 500 MB/s.
		idleLatency := w.measureMaxPrivateLatency(w.companies[1])
		for _, sender := range w.companies[2:] {
			w.submitRequest(sender, w.newLargeRequest()...)
		}
		loadedLatency := w.measureMaxPrivateLatency(w.companies[1])
		w.waitForResults()
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.LessOrEqual(t, loadedLatency, idleLatency*6/5) })
	})
}
