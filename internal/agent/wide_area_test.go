package agent_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/internal/testing/fault"
	"github.com/nerova-freight/ledger/test/knownbug"
	"github.com/nerova-freight/ledger/test/slowtest"
)

// handoffBytes is the size of a transaction of makeHandoffs in a batch.
const handoffBytes = 80

// countRequestListBytes bounds what requestCount requests of createRequest add to a batch besides their transactions.
// Their list has a length, a tag, and 24 bytes for each request, which are padded to blocks of 16.
func (n *network) countRequestListBytes(requestCount int) int {
	if !n.Config.HasRuleVersion(consortium.RuleVersion3) {
		return 0
	}
	return 1 + 16 + (24*requestCount+15)/16*16
}

// runOnThreeContinents runs test with the default quotas, on three sites of three companies with round trips of 80,
// 160 and 180 ms. Each link between sites carries linkRate bytes a second.
func runOnThreeContinents(t *testing.T, linkRate int, test func(*testing.T, *network)) {
	runWithConfig(t, 9, func(*consortium.Config) {}, func(t *testing.T, n *network) {
		n.connectThreeContinents(linkRate)
		test(t, n)
	})
}

func (n *network) connectThreeContinents(linkRate int) {
	roundTrips := [3][3]time.Duration{{0, 80, 160}, {80, 0, 180}, {160, 180, 0}}
	n.delay = 100 * time.Microsecond
	n.visitLinks(func(l *testLink) {
		if roundTrip := roundTrips[l.from.index/3][l.to.index/3]; roundTrip > 0 {
			l.delay, l.BytesPerSecond = roundTrip*time.Millisecond/2, linkRate
		}
	})
	n.runFor(time.Second)
}

// runWithEachBatchFormat runs test on nine companies with the default quotas, without and with request lists.
func runWithEachBatchFormat(t *testing.T, test func(*testing.T, *network)) {
	t.Parallel()
	for _, version := range []int{consortium.RuleVersion2, consortium.RuleVersion3} {
		t.Run(fmt.Sprint("rule version ", version), func(t *testing.T) {
			runWithConfig(t, 9, func(config *consortium.Config) { config.SetRuleVersion(version) }, test)
		})
	}
}

func (c *company) makeHandoffs(count int) [][]byte {
	payloads := make([][]byte, count)
	for index := range payloads {
		payloads[index] = fmt.Appendf(nil, "%s/%032d/%0*d", c.name, len(c.requests), 32+c.paddingBytes, index)
	}
	return payloads
}

// offerHandoffs makes each of origins submit rate transactions a second, in batches at its agent's interval.
func (n *network) offerHandoffs(duration time.Duration, rate int, origins ...int) {
	const tick = 10 * time.Millisecond
	for end := n.now + duration; n.now < end; n.runFor(tick) {
		for _, origin := range origins {
			c := n.companies[origin]
			c.intake = append(c.intake, c.createRequest(c.makeHandoffs(rate/int(time.Second/tick))))
			if n.now >= c.batchAt+c.batchInterval || n.now+tick >= end {
				c.appendToLog(c.intake...)
				c.intake, c.batchAt = nil, n.now
			}
		}
	}
}

func (l *testLink) countSentBytes(classes ...link.Class) int {
	total := 0
	for _, class := range classes {
		total += int(l.GetStatus().Classes[class].SentBytes)
	}
	return total
}

func TestBatchCrossesEachLinkOnceBetweenContinents(t *testing.T) {
	runWithEachBatchFormat(t, func(t *testing.T, n *network) {
		n.connectThreeContinents(200_000)
		n.offerHandoffs(3*time.Second, 1000, 1, 4, 7, 8)
		n.requireSettled(time.Second)
		n.requireView(0)
		require.Less(t, n.takeMaxLatency(), 500*time.Millisecond)
		n.visitLinks(func(l *testLink) {
			if l.BytesPerSecond > 0 {
				const batchCount = 300
				headerBytes := 120 + n.countRequestListBytes(1)
				require.Less(t, l.countSentBytes(link.Payload, link.Bulk), 3000*handoffBytes+batchCount*headerBytes)
				require.Less(t, l.countSentBytes(link.Control), 3*40_000)
			}
		})
	})
}

func TestThinLinksCarryWhatTheyCanAndAreNamed(t *testing.T) {
	slowtest.SkipIfShort(t)
	const linkRate = 50_000
	runOnThreeContinents(t, linkRate, func(t *testing.T, n *network) {
		n.offerHandoffs(4*time.Second, 1500, 1, 4, 7)
		observer := n.companies[4]
		firstSize := observer.progress.Executed.Size
		n.offerHandoffs(4*time.Second, 1500, 1, 4, 7)
		capacity := 3 * 4 * linkRate / handoffBytes
		require.Greater(t, int(observer.progress.Executed.Size-firstSize), capacity*3/4)
		status := observer.core.GetStatus()
		require.Contains(t, status.StallCause, "too slow for the load: company0 (50 kB/s)")
		require.False(t, status.Companies[3].IsLinkSaturated)

		n.visitLinks(func(l *testLink) { l.BytesPerSecond *= 100 })
		n.requireSettled(2 * time.Second)
		n.requireView(0)
	})
}

func TestBatchThatTakesManyTimeoutsToSendCausesNoViewChange(t *testing.T) {
	runWithConfig(t, 4, func(*consortium.Config) {}, func(t *testing.T, n *network) {
		n.visitLinks(func(l *testLink) { l.BytesPerSecond = 40_000 })
		n.companies[1].submitPayloads(n.companies[1].makeHandoffs(10_000)...)
		n.runLoad(19*time.Second, 500*time.Millisecond, 2)
		require.Less(t, slices.Max(n.companies[2].latencies), 250*time.Millisecond)
		n.requireSettled(3 * time.Second)
		n.requireView(0)
	})
}

func TestViewChangeOnSaturatedLinksWaitsForNoPayload(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnThreeContinents(t, 50_000, func(t *testing.T, n *network) {
		n.offerHandoffs(2*time.Second, 5000, 1, 4, 7)
		n.companies[0].stopAgent()
		n.companies[5].submit(1)
		require.True(t, n.runUntil(4*time.Second, func() bool { return len(n.companies[5].pending) == 0 }))
		n.requireView(1)
		require.NotEmpty(t, n.companies[1].pending, "the links are still saturated")
	})
}

func TestBurstDelaysOnlyItsOrigin(t *testing.T) {
	for name, downCount := range map[string]int{"all members hold it": 0, "one is down": 1} {
		t.Run(name, func(t *testing.T) {
			runOnThreeContinents(t, 1_000_000, func(t *testing.T, n *network) {
				for _, down := range n.companies[2:][:downCount] {
					down.stopAgent()
				}
				origin := n.companies[7]
				origin.submitPayloads(origin.makeHandoffs(10_000)...)
				n.runLoad(5*time.Second, 100*time.Millisecond, 4, 8)
				n.requireSettled(time.Second)
				n.requireView(0)
				// The transfer takes 0.8 s.
				require.Less(t, origin.latencies[0], 1600*time.Millisecond)
				origin.latencies = nil
				require.Less(t, n.takeMaxLatency(), 500*time.Millisecond)
			})
		})
	}
}

func TestBatchesShownOnlyToTheProposerStallNobody(t *testing.T) {
	for _, transactionCount := range []int{200, 10_000} {
		t.Run(fmt.Sprint(transactionCount), func(t *testing.T) {
			runOnThreeContinents(t, 400_000, func(t *testing.T, n *network) {
				n.setByzantine(fault.Byzantine{Modes: []string{"hide-batches"}}, 1, 2)
				for range 20 {
					for _, liar := range n.companies[1:3] {
						if len(liar.pending) < 3 || transactionCount < 10_000 {
							liar.submitPayloads(liar.makeHandoffs(transactionCount)...)
						}
					}
					n.runLoad(200*time.Millisecond, 100*time.Millisecond, 4, 8)
				}
				n.runFor(time.Second)
				require.Empty(t, n.companies[8].pending)
				n.requireView(0)
				require.Less(t, n.takeMaxLatency(), time.Second)
			})
		})
	}
}

// Companies 2 and 3 make the proposer believe that all members hold a batch, which ends its fetch delay.
func TestAcknowledgingToTheProposerOnlyDoesNotFrameIt(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithConfig(t, 9, func(*consortium.Config) {}, func(t *testing.T, n *network) {
		n.runFor(time.Second)
		n.filter = func(from, to int, message wire.Message) bool {
			return from != 2 && from != 3 || message.Kind != wire.KindAcknowledgement ||
				uint64(to) == n.companies[to].core.GetStatus().View
		}
		for range 3 {
			n.companies[2].submitPayloads(n.companies[2].makeHandoffs(5000)...)
		}
		n.runLoad(7*time.Second, 200*time.Millisecond, 5)
		n.requireSettled(time.Second)
		n.requireView(0)
		require.Less(t, slices.Max(n.companies[5].latencies), 50*time.Millisecond)
	})
}

func TestSiteThatWasCutOffForAMinuteResumesWithTheBaseTimeout(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnThreeContinents(t, 400_000, func(t *testing.T, n *network) {
		n.offerHandoffs(200*time.Millisecond, 500, 1, 4, 7)
		baseTimeout := n.companies[4].core.GetStatus().Timeout
		for _, isCutOff := range []bool{true, false} {
			for _, c := range n.companies[:3] {
				c.setCutOff(isCutOff)
			}
			if isCutOff {
				n.offerHandoffs(time.Minute, 100, 1, 4, 7)
			}
		}
		n.requireSettled(4 * time.Second)
		n.runFor(time.Second)
		require.Less(t, n.companies[4].core.GetStatus().Timeout, baseTimeout*3/2)
	})
}

func TestCatchUpOnThinLinksRepeatsNothingAndBlocksNoRetransmission(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		lagging := cutOffDuringLoad(n, 2)
		missingCount := n.companies[0].progress.Executed.Size - lagging.progress.Executed.Size
		n.visitLinks(func(l *testLink) { l.BytesPerSecond = 20_000 })
		fetchedCount, batchCount := 0, 0
		countsBySource := map[int]int{}
		n.filter = func(from, to int, message wire.Message) bool {
			if message.Kind == wire.KindFetchResponse {
				response, err := wire.DecodeFetchResponse(message.Body)
				require.NoError(t, err)
				fetchedCount += len(response.Entries)
				countsBySource[from] += len(response.Entries)
			}
			if message.Kind == wire.KindBatch && to == lagging.index {
				batchCount++
				return batchCount > 1
			}
			return message.Kind != wire.KindBatchRequest
		}
		n.companies[2].stopAgent()
		lagging.setCutOff(false)
		n.runFor(time.Second)
		n.companies[1].submit(1)
		n.runFor(2 * time.Second)
		require.Zero(t, lagging.progress.Applied.Slot, "the entries are still on their way")
		require.Equal(t, 2, batchCount)
		n.requireSettled(15 * time.Second)
		require.Equal(t, int(missingCount), fetchedCount)
		require.Len(t, countsBySource, 2)
		require.InEpsilon(t, countsBySource[0], countsBySource[1], 0.05)
	})
}

func TestFetchRequestsCannotFillALink(t *testing.T) {
	configure := func(config *consortium.Config) { config.Limits.LinkMbitPerSecond = 8 }
	runWithConfig(t, 4, configure, func(t *testing.T, n *network) {
		n.companies[1].submit(2000)
		n.requireSettled(time.Second)
		n.setByzantine(fault.Byzantine{Modes: []string{"flood"}}, 3)
		n.runFor(time.Second)
		served := n.companies[1].getLink(n.companies[3])
		firstCount := served.countSentBytes(link.Bulk)
		n.runFor(2 * time.Second)
		require.InEpsilon(t, 1_000_000, served.countSentBytes(link.Bulk)-firstCount, 0.15, "half of 1 MB/s for 2 s")
	})
}

// measureDelayByLyingHolders returns the highest honest latency while two liars show a large batch to five honest
// members, serve nobody and do not vote, so that the other two must fetch it.
func (n *network) measureDelayByLyingHolders() time.Duration {
	n.companies[6].isFaulty, n.companies[7].isFaulty = true, true
	n.filter = func(from, to int, message wire.Message) bool {
		isHidden := message.Kind == wire.KindEngine || message.Kind == wire.KindBatch && (to == 5 || to == 8)
		return !n.companies[from].isFaulty || !isHidden
	}
	n.companies[7].submitPayloads(n.companies[7].makeHandoffs(10_000)...)
	n.runLoad(10*time.Second, 100*time.Millisecond, 1)
	n.runFor(time.Second)
	require.Greater(n.t, n.companies[8].progress.Executed.Size, uint64(10_000))
	return n.takeMaxLatency()
}

// The stated link rate is that of all eight links of a company.
func TestLargeBatchIsFetchedPastLyingHoldersBeforeItIsOrdered(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, linkRate := range []int{250_000, 450_000, 1_562_500} {
		t.Run(fmt.Sprint(linkRate), func(t *testing.T) {
			configure := func(config *consortium.Config) { config.Limits.LinkMbitPerSecond = linkRate * 8 * 8 / 1_000_000 }
			runWithConfig(t, 9, configure, func(t *testing.T, n *network) {
				n.connectThreeContinents(linkRate)
				require.Less(t, n.measureDelayByLyingHolders(), 1100*time.Millisecond)
				n.requireView(0)
			})
		})
	}
}

func TestLargeBatchIsFetchedInTimeOnLinksBelowTheStatedRate(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnThreeContinents(t, 450_000, func(t *testing.T, n *network) {
		latency := n.measureDelayByLyingHolders()
		knownbug.ExpectFailure(t, func(t require.TestingT) {
			require.Less(t, latency, 1100*time.Millisecond)
			require.Zero(t, n.companies[1].core.GetStatus().View)
		})
	})
}

func TestLeaderChangeBetweenContinentsDelaysHandoffsByAboutARoundTrip(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnThreeContinents(t, 1_000_000, func(t *testing.T, n *network) {
		origins := []int{0, 2, 4, 5, 7, 8}
		for _, changed := range []int{2, 4, 7, 0} {
			n.offerHandoffs(time.Second, 100, origins...)
			n.companies[changed].stopAgent()
			n.offerHandoffs(20*time.Millisecond, 100, origins...)
			n.companies[changed].startAgent()
			n.offerHandoffs(time.Second, 100, origins...)
			require.Less(t, n.takeMaxLatency(), 650*time.Millisecond, "company %d", changed)
		}
		n.requireView(0)
	})
}

func TestOutageWithoutAQuorumDoesNotReplaceTheProposer(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnThreeContinents(t, 1_000_000, func(t *testing.T, n *network) {
		n.offerHandoffs(time.Second, 100, 1, 4, 7)
		for _, isCutOff := range []bool{true, false} {
			for _, c := range n.companies[:3] {
				c.setCutOff(isCutOff)
			}
			n.offerHandoffs(3*time.Second, 100, 1, 4, 7)
		}
		n.requireSettled(time.Second)
		n.requireView(0)
	})
}
