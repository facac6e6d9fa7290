package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/ledger"
)

// Every node admits a request before it knows the debt of the others' requests, so only the leader can hold them back.
func TestLeaderHoldsRequestsBeyondTheQuotaButAnswersRetries(t *testing.T) {
	runWithEachCombination(t, func(t *testing.T, options Options) {
		const transactionCount = 36 // They cost the quota of about 10 s.
		options.Quota = 10
		runScenario(t, options, 4, 1, func(w *world) {
			sender := w.companies[1]
			var requests []*request
			for _, node := range []*node{sender.findLeader(), sender.findFollower()} {
				var transactions []ledger.Transaction
				for range transactionCount {
					transactions = append(transactions, w.newRegistration())
				}
				requests = append(requests, w.newRequest(sender, transactions...))
				node.submitRequest(requests[len(requests)-1])
			}
			leader := sender.findLeader().process
			expectedBatchNumber := leader.progress.LastBatchNumbers.CountBatches() + 1
			w.waitUntil(settleTimeout, "the first request has a result", func() bool { return requests[0].isAnswered })

			retry := w.newRequest(sender, requests[0].Transactions...)
			retry.ID = requests[0].ID
			sender.findFollower().submitRequest(retry)
			w.waitUntil(time.Second, "the retry has a result", func() bool { return retry.isAnswered })
			require.Positive(t, leader.service.GetExcessDebt())
			require.Equal(t, expectedBatchNumber, leader.progress.LastBatchNumbers.CountBatches())

			w.waitUntil(callTimeout, "the second request is logged without a retry of its client", func() bool {
				return leader.progress.LastBatchNumbers.CountBatches() > expectedBatchNumber
			})
			w.retryRequest(requests[1])
		})
	})
}
