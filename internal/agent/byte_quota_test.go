package agent_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/test/slowtest"
)

const (
	// dischargeEventBytes is the size of a handoff with a location, a vessel, a voyage and a seal.
	dischargeEventBytes = 130
	floodPayloadBytes   = 50_000
	// senderIndex is an honest company that is not the proposer.
	senderIndex = 1
)

// newDefaultNetwork returns voterCount companies with the default limits, on links of 20 ms. One link carries the part
// of the link rate that a member is served.
func newDefaultNetwork(t *testing.T, voterCount int) *network {
	n := newVoterNetwork(t, voterCount, oneContinent)
	n.visitLinks(func(l *testLink) {
		l.BytesPerSecond = int(n.Config.GetLinkBytesPerSecond()) / (n.Config.FaultCount + 1)
	})
	n.companies[senderIndex].paddingBytes = dischargeEventBytes - handoffBytes
	return n
}

func (n *network) listLastVoters() []*company {
	return n.companies[len(n.companies)-n.Config.FaultCount:]
}

// startFlood makes the last f companies send batches of payloadCount payloads as fast as they are ordered. They leave
// out the same f honest companies, serve nobody, and do not vote.
func (n *network) startFlood(payloadCount int) {
	firstLeftOut := len(n.companies) - 2*n.Config.FaultCount
	n.filter = func(from, to int, message wire.Message) bool {
		isLeftOut := to >= firstLeftOut && !n.companies[to].isFaulty
		return !n.companies[from].isFaulty ||
			message.Kind != wire.KindEngine && (message.Kind != wire.KindBatch || !isLeftOut)
	}
	for _, flooder := range n.listLastVoters() {
		flooder.isFaulty, flooder.paddingBytes = true, floodPayloadBytes
		var refill func()
		refill = func() {
			for len(flooder.pending)*payloadCount < 160 {
				flooder.submitPayloads(flooder.makeHandoffs(payloadCount)...)
			}
			n.schedule(50*time.Millisecond, refill)
		}
		refill()
	}
}

var toleratedFaults = map[string]func(*network){
	"healthy": func(*network) {},
	"down": func(n *network) {
		for _, c := range n.listLastVoters() {
			c.stopAgent()
		}
	},
	"slow": func(n *network) {
		for _, slow := range n.listLastVoters() {
			slow.isFaulty = true
			for _, sender := range n.companies {
				sender.getLink(slow).BytesPerSecond = 125_000 / len(n.companies)
			}
		}
	},
	"no acknowledgements": func(n *network) {
		for _, c := range n.listLastVoters() {
			c.isFaulty = true
		}
		n.filter = func(from, _ int, message wire.Message) bool {
			return !n.companies[from].isFaulty || message.Kind != wire.KindAcknowledgement
		}
	},
	"small floods": func(n *network) { n.startFlood(1) },
	"large floods": func(n *network) { n.startFlood(80) },
}

func runWithEachToleratedFault(t *testing.T, test func(*testing.T, *network)) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, injectFault := range toleratedFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newDefaultNetwork(t, 9)
			injectFault(n)
			test(t, n)
			n.requireView(0)
			n.checkChains()
		})
	}
}

// Five messages and their commits take about 80 ms.
func TestToleratedFaultsDoNotDelayFourThousandHandoffsASecond(t *testing.T) {
	runWithEachToleratedFault(t, func(t *testing.T, n *network) {
		sender := n.companies[senderIndex]
		n.offerHandoffs(4*time.Second, 4000, senderIndex)
		require.Less(t, sender.getLatency(50), 100*time.Millisecond)
		require.Less(t, sender.getLatency(99), 250*time.Millisecond)
	})
}

func TestToleratedFaultsLetADischargeCommitWithinFiveSeconds(t *testing.T) {
	for _, requestSize := range []int{1000, 10_000} {
		t.Run(fmt.Sprint(requestSize), func(t *testing.T) {
			runWithEachToleratedFault(t, func(t *testing.T, n *network) {
				sender := n.companies[senderIndex]
				for range 20_000 / requestSize {
					sender.submitPayloads(sender.makeHandoffs(requestSize)...)
				}
				require.True(t, n.runUntil(5*time.Second, func() bool { return len(sender.pending) == 0 }))
			})
		})
	}
}

func TestSlowVotersLetTheLargestRequestsOfADischargeCommitOneByOneWithinFiveSeconds(t *testing.T) {
	t.Parallel()
	n := newDefaultNetwork(t, 9)
	toleratedFaults["slow"](n)
	sender, startedAt := n.companies[senderIndex], n.now
	for range 2 {
		sender.submitPayloads(sender.makeHandoffs(10_000)...)
		require.True(t, n.runUntil(time.Minute, func() bool { return len(sender.pending) == 0 }))
	}
	require.Less(t, n.now-startedAt, 5*time.Second)
}

// measureLinkUse returns the highest parts of the link rate that an honest company sends and receives while run
// advances the time. It omits what flooders push, which only their own send window limits.
func (n *network) measureLinkUse(run func()) (upload, download float64) {
	sent, received, startedAt := map[*company]int{}, map[*company]int{}, n.now
	addCounts := func(sign int) {
		n.visitLinks(func(l *testLink) {
			byteCount := sign * l.countSentBytes(link.Control, link.Payload, link.Bulk)
			if sent[l.from] += byteCount; !l.from.isFaulty {
				received[l.to] += byteCount
			}
		})
	}
	addCounts(-1)
	run()
	addCounts(1)
	capacity := float64(n.Config.GetLinkBytesPerSecond()) * (n.now - startedAt).Seconds()
	for _, c := range n.listHonest() {
		upload, download = max(upload, float64(sent[c])/capacity), max(download, float64(received[c])/capacity)
	}
	return upload, download
}

func TestFloodersGetOnlyTheirByteQuotaAndFillNoLink(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const duration = 8 * time.Second
	for _, payloadCount := range []int{1, 80} {
		t.Run(fmt.Sprint(payloadCount), func(t *testing.T) {
			t.Parallel()
			n := newDefaultNetwork(t, 9)
			n.startFlood(payloadCount)
			upload, download := n.measureLinkUse(func() { n.offerHandoffs(duration, 100, senderIndex) })
			require.Less(t, max(upload, download), 0.6)
			require.Less(t, n.companies[senderIndex].getLatency(99), 250*time.Millisecond)
			quotaBytes := float64(n.Config.GetByteQuota(&n.Config.Members[8])) * duration.Seconds()
			orderedBytes := float64(len(n.companies[8].latencies) * payloadCount * floodPayloadBytes)
			require.Greater(t, orderedBytes, quotaBytes*3/4)
			require.Less(t, orderedBytes, quotaBytes*9/8+float64(payloadCount*floodPayloadBytes), "the burst and one batch")
			n.requireView(0)
		})
	}
}
