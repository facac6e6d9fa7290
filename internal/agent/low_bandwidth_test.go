package agent_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/network/link"
)

func (n *network) listExecutedSizes() (sizes []uint64) {
	for _, c := range n.companies {
		sizes = append(sizes, c.progress.Executed.Size)
	}
	return sizes
}

func TestEveryCompanyKeepsUpWhenUnequalLinksCarryHalfTheLoad(t *testing.T) {
	runWithEachBatchFormat(t, func(t *testing.T, n *network) {
		const originRate, minLinkRate, interval, intervalCount = 400, 18_000, 2 * time.Second, 8
		origins, random := []int{0, 1, 2, 3, 4, 5, 6, 7, 8}, rand.New(rand.NewPCG(1, 2))
		n.delay = 80 * time.Millisecond
		n.offerHandoffs(time.Second, originRate, origins...)
		n.visitLinks(func(l *testLink) { l.BytesPerSecond = minLinkRate + random.IntN(4000) })
		firstSize := slices.Max(n.listExecutedSizes())
		for range intervalCount {
			highestSize := slices.Max(n.listExecutedSizes())
			n.offerHandoffs(interval, originRate, origins...)
			require.GreaterOrEqual(t, slices.Min(n.listExecutedSizes()), highestSize, "a company lags by %v", interval)
		}
		const requestsPerBatch, handoffsPerBatch = 10, originRate / 10 // these links make the batch interval 100 ms
		batchBytes := handoffsPerBatch*handoffBytes + n.countRequestListBytes(requestsPerBatch)
		capacity := len(origins) * minLinkRate * intervalCount * int(interval/time.Second) * handoffsPerBatch / batchBytes
		require.Greater(t, int(slices.Min(n.listExecutedSizes())-firstSize), capacity*3/5)
		n.requireView(0)
	})
}

func TestBatchThatHasJustLeftASlowLinkIsNotSentAgain(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.runFor(time.Second)
		origin, recipient := n.companies[1], n.companies[2]
		slowLink := origin.getLink(recipient)
		n.visitLinks(func(l *testLink) { l.BytesPerSecond = 5000 })
		recipient.stepInterval = 250 * time.Millisecond
		n.filter = func(_, _ int, message wire.Message) bool { return message.Kind != wire.KindBatchRequest }
		n.companies[3].stopAgent()
		const batchCount, transactionCount = 8, 150
		for range batchCount {
			origin.submitPayloads(origin.makeHandoffs(transactionCount)...)
			n.requireSettled(10 * time.Second)
		}
		require.Less(t, slowLink.countSentBytes(link.Payload), (batchCount+1)*transactionCount*handoffBytes)
	})
}

func TestCatchUpUsesTheSlowLinksOfAllSources(t *testing.T) {
	runOnEngines(t, 9, func(t *testing.T, n *network) {
		const linkRate = 10_000
		lagging, fetchedBytes := cutOffDuringLoad(n, 2), 0
		n.visitLinks(func(l *testLink) { l.BytesPerSecond = linkRate })
		startedAt := n.now
		lagging.setCutOff(false)
		n.requireSettled(time.Minute)
		n.visitLinks(func(l *testLink) { fetchedBytes += l.countSentBytes(link.Bulk) })
		require.Less(t, fetchedBytes, 250_000)
		require.Less(t, (n.now - startedAt).Seconds(), float64(fetchedBytes)/(4*linkRate))
	})
}

func TestViewChangeThatFillsSlowLinksEndsAfterFewProposers(t *testing.T) {
	runOnEngines(t, 9, func(t *testing.T, n *network) {
		n.filter = func(from, _ int, message wire.Message) bool {
			return message.Kind != wire.KindShare || n.companies[from].core.GetStatus().View > 0 &&
				n.companies[from].core.GetStatus().IsViewActive
		}
		n.runLoad(300*time.Millisecond, 20*time.Millisecond, 8)
		n.runFor(100 * time.Millisecond)
		n.visitLinks(func(l *testLink) { l.BytesPerSecond = 5000 })
		n.companies[0].stopAgent()
		n.companies[8].submit(1)
		n.requireSettled(15 * time.Second)
		require.LessOrEqual(t, n.companies[8].core.GetStatus().View, uint64(2*(n.Config.FaultCount+1)))
	})
}
