package agent_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/consensus/bft"
	"github.com/nerova-freight/ledger/internal/testing/fault"
	"github.com/nerova-freight/ledger/test/knownbug"
	"github.com/nerova-freight/ledger/test/slowtest"
)

var (
	threeContinents = [3][3]time.Duration{{0, 80, 160}, {80, 0, 180}, {160, 180, 0}}
	oneContinent    = [3][3]time.Duration{{20, 20, 20}, {20, 20, 20}, {20, 20, 20}}
)

// newVoterNetwork assigns voterCount companies in rotation to three sites with roundTrips in milliseconds. It uses
// pbft with the highest f, the default quotas, and commits of 4 ms.
func newVoterNetwork(t testing.TB, voterCount int, roundTrips [3][3]time.Duration) *network {
	return newVoterNetworkWithLinks(t, voterCount, roundTrips, 0)
}

// newVoterNetworkWithLinks is newVoterNetwork with a stated link rate.
func newVoterNetworkWithLinks(
	t testing.TB, voterCount int, roundTrips [3][3]time.Duration, linkMbitPerSecond int,
) *network {
	n := newNetwork(t, newGenesis("pbft", voterCount, (voterCount-1)/3, func(config *consortium.Config) {
		config.Limits.LinkMbitPerSecond = linkMbitPerSecond
	}))
	n.delay = 500 * time.Microsecond
	n.visitLinks(func(l *testLink) { l.delay = roundTrips[l.from.index%3][l.to.index%3] * time.Millisecond / 2 })
	for _, c := range n.companies {
		c.logDelay = 4 * time.Millisecond
	}
	n.runFor(time.Second)
	return n
}

// loadResult describes the honest companies during one call of unevenLoad.run.
type loadResult struct {
	// median and p99 are the latencies of the company that has the highest.
	median, p99 time.Duration
	// longestPause is the longest time in which a company had a pending request and completed none.
	longestPause time.Duration
	// byteRate and packetRate are the means of what a company sends in a second. See testLink.countPackets.
	byteRate, packetRate float64
	slotRate             float64
}

// unevenLoad submits single handoffs at random times. The first company gets eight times as many as the last.
type unevenLoad struct {
	*network
	random            *rand.Rand
	handoffsPerSecond int
}

func (n *network) newUnevenLoad(handoffsPerSecond int) unevenLoad {
	return unevenLoad{n, rand.New(rand.NewPCG(1, 2)), handoffsPerSecond}
}

func (l unevenLoad) run(duration time.Duration) (result loadResult) {
	honest := l.listHonest()
	firstSlot := honest[0].progress.Executed.Slot
	l.visitLinks(func(l *testLink) { l.packetCount, l.wireBytes = 0, 0 })
	l.takeMaxLatency()
	completedCounts, pauses := make([]int, len(honest)), make([]time.Duration, len(honest))
	for end, arrivalAt := l.now+duration, l.now; l.now < end; l.runFor(time.Millisecond) {
		for ; arrivalAt <= l.now; arrivalAt += time.Duration(l.random.ExpFloat64() * 1e9 / float64(l.handoffsPerSecond)) {
			c := honest[int(-math.Log2(1-l.random.Float64()*7/8)/3*float64(len(honest)))]
			c.intake = append(c.intake, c.createRequest(c.makeHandoffs(1)))
		}
		for index, c := range honest {
			if len(c.intake) > 0 && l.now >= c.batchAt+max(c.batchInterval, c.logDelay) {
				c.appendToLog(c.intake...)
				c.intake, c.batchAt = nil, l.now
			}
			pauses[index] += time.Millisecond
			if len(c.pending) == 0 || len(c.latencies) > completedCounts[index] {
				completedCounts[index], pauses[index] = len(c.latencies), 0
			}
			result.longestPause = max(result.longestPause, pauses[index])
		}
	}
	scale := 1 / duration.Seconds() / float64(len(honest))
	for _, c := range honest {
		result.median, result.p99 = max(result.median, c.getLatency(50)), max(result.p99, c.getLatency(99))
		for _, sent := range c.links {
			result.byteRate += float64(sent.wireBytes) * scale
			result.packetRate += float64(sent.packetCount) * scale
		}
	}
	result.slotRate = float64(honest[0].progress.Executed.Slot-firstSlot) / duration.Seconds()
	return result
}

// getLatency returns a percentile of the latencies. A pending request that is older than that counts with its age.
func (c *company) getLatency(percentile int) time.Duration {
	selectPercentile := func(values []time.Duration) time.Duration {
		slices.Sort(values)
		return values[len(values)*percentile/100]
	}
	latencies := append([]time.Duration{0}, c.latencies...)
	completed := selectPercentile(latencies)
	for _, pending := range c.pending {
		if age := c.now - pending.submittedAt; age > completed {
			latencies = append(latencies, age)
		}
	}
	return selectPercentile(latencies)
}

// listFaultyVoters returns f member indexes: those of the first proposerCount proposers, and then the lowest others
// except that of the next proposer.
func (n *network) listFaultyVoters(proposerCount int) []int {
	var order []int
	for view, schedule := uint64(0), bft.NewSchedule(n.Keyring); len(order) < len(n.companies); {
		order, view = append(order, int(view)%len(n.companies)), schedule.GetNextView(view)
	}
	others := slices.Sorted(slices.Values(order[proposerCount+1:]))
	return append(order[:proposerCount], others...)[:n.Config.FaultCount]
}

func (n *network) stopAgents(indexes ...int) {
	for _, index := range indexes {
		n.companies[index].stopAgent()
	}
}

func (n *network) setMode(mode string, indexes ...int) {
	n.setByzantine(fault.Byzantine{Modes: []string{mode}}, indexes...)
}

// withholdEngineMessages drops the proposals, votes and complaints of the faulty companies.
func (n *network) withholdEngineMessages() {
	n.filter = func(from, _ int, message wire.Message) bool {
		return !n.companies[from].isFaulty || message.Kind != wire.KindEngine
	}
}

// stallPeriodically stops the company's agent for duration in every two seconds.
func (c *company) stallPeriodically(duration time.Duration) {
	c.stepAt, c.steppedAt = -1, c.now+duration
	c.scheduleStep(c.now)
	c.schedule(2*time.Second, func() { c.stallPeriodically(duration) })
}

// BenchmarkThirtyOneVoters reports figures in virtual time, which are equal in each run. Use -benchtime 1x.
func BenchmarkThirtyOneVoters(b *testing.B) {
	stopSix := func(mode string) func(*network, []int) {
		return func(n *network, faulty []int) {
			n.setMode(mode, faulty[:4]...)
			n.stopAgents(faulty[4:]...)
		}
	}
	for _, sites := range []struct {
		name                    string
		roundTrips              [3][3]time.Duration
		rate, linkMbitPerSecond int
	}{{"three continents", threeContinents, 4000, 0}, {"20 ms", oneContinent, 8000, 1000}} {
		for _, scenario := range []struct {
			name         string
			injectFaults func(n *network, faulty []int)
		}{
			{"healthy", func(*network, []int) {}},
			{"ten down", func(n *network, faulty []int) { n.stopAgents(faulty...) }},
			{"ten silent", func(n *network, faulty []int) { n.setMode("silent", faulty...) }},
			{"six down and four equivocate", stopSix("equivocate")},
			{"six down and four hide batches", stopSix("hide-batches")},
			{"six down and four slow", stopSix("slow")},
			{"six down and four send no proposal", func(n *network, faulty []int) {
				stopSix("")(n, faulty)
				n.withholdEngineMessages()
			}},
			{"ten down and one stalls", func(n *network, faulty []int) {
				n.stopAgents(faulty...)
				n.listHonest()[10].stallPeriodically(250 * time.Millisecond)
			}},
		} {
			b.Run(sites.name+"/"+scenario.name, func(b *testing.B) {
				n := newVoterNetworkWithLinks(b, 31, sites.roundTrips, sites.linkMbitPerSecond)
				load := n.newUnevenLoad(sites.rate)
				load.run(time.Second)
				scenario.injectFaults(n, n.listFaultyVoters(4))
				onset, steady := load.run(8*time.Second), load.run(3*time.Second)
				b.ReportMetric(float64(onset.longestPause.Milliseconds()), "pause-ms")
				b.ReportMetric(float64(steady.median.Milliseconds()), "p50-ms")
				b.ReportMetric(float64(steady.p99.Milliseconds()), "p99-ms")
				b.ReportMetric(steady.byteRate/1e6, "sent-MB/s")
				b.ReportMetric(steady.packetRate, "packets/s")
				b.ReportMetric(steady.slotRate, "slots/s")
				n.checkChains()
			})
		}
	}
}

func TestThirtyOneVotersOnThreeContinentsSendUnderThreeMegabytesASecond(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := newVoterNetwork(t, 31, threeContinents)
	load := n.newUnevenLoad(4000)
	load.run(500 * time.Millisecond)
	result := load.run(time.Second)
	require.Less(t, result.byteRate, 3e6)
	require.Less(t, result.packetRate, 5000.0)
	require.Less(t, result.p99, 450*time.Millisecond)
	n.requireView(0)
}

func TestFourFaultyProposersInARowPauseDistantVotersForUnderTwoSeconds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, mode := range []string{"down", "silent", "slow", "hide-batches"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			n := newVoterNetwork(t, 13, threeContinents)
			load := n.newUnevenLoad(100)
			load.run(500 * time.Millisecond)
			if mode == "down" {
				n.stopAgents(n.listFaultyVoters(4)...)
			} else {
				n.setMode(mode, n.listFaultyVoters(4)...)
			}
			require.Less(t, load.run(2500*time.Millisecond).longestPause, 2*time.Second)
			require.Less(t, load.run(500*time.Millisecond).p99, 650*time.Millisecond)
			n.checkChains()
		})
	}
}

func TestFourResponsiveLiarsInARowPauseDistantVotersForUnderTwoSeconds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := newVoterNetwork(t, 13, threeContinents)
	load := n.newUnevenLoad(100)
	load.run(500 * time.Millisecond)
	n.setMode("", n.listFaultyVoters(4)...)
	n.withholdEngineMessages()
	pause := load.run(8 * time.Second).longestPause
	require.Less(t, pause, 4*time.Second, "the second and the third must cost half a timeout each")
	n.checkChains()
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Less(t, pause, 2*time.Second) })
}

func TestSuccessorsThatStartTheirViewsButOrderNoWaitingBatchGetHalfATimeout(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := newVoterNetwork(t, 13, oneContinent)
	load := n.newUnevenLoad(100)
	load.run(500 * time.Millisecond)
	n.setMode("", n.listFaultyVoters(3)[:3]...)
	n.filter = func(from, _ int, message wire.Message) bool {
		switch decodeEngineMessage(message).(type) {
		case bft.Proposal, bft.Announcement:
			return !n.companies[from].isFaulty
		}
		return true
	}
	const timeout = 460 * time.Millisecond
	require.InDelta(t, 2*timeout, load.run(2*time.Second).longestPause, float64(timeout/2))
	require.EqualValues(t, 3, n.listHonest()[0].core.GetStatus().ViewChangeCount, "the honest successor is kept")
	n.checkChains()
}

func TestStallsOfANeededVoterPenalizeNoOrigin(t *testing.T) {
	t.Parallel()
	n := newVoterNetwork(t, 4, threeContinents)
	n.stopAgents(3)
	load := n.newUnevenLoad(100)
	expected := load.run(time.Second).median
	n.companies[2].stallPeriodically(250 * time.Millisecond)
	load.run(9 * time.Second)
	require.InDelta(t, expected, load.run(900*time.Millisecond).median, float64(10*time.Millisecond))
}

// Its three links carry 360 kB/s, and the handoffs have 80 kB/s.
func TestVoterOnSlowInboundLinksKeepsUp(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := newVoterNetwork(t, 4, threeContinents)
	slow := n.companies[2]
	for _, sender := range n.companies {
		sender.getLink(slow).BytesPerSecond = 120_000
	}
	n.newUnevenLoad(1000).run(6 * time.Second)
	n.checkChains()
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Less(t, slow.getLatency(99), 3*time.Second) })
}

// Every agent stalls, as on saturated processors, and that of the largest company for twice as long.
func TestOverloadedVotersKeepAnHonestProposer(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	n := newVoterNetwork(t, 4, oneContinent)
	for index, c := range n.companies {
		stallDuration := 500 * time.Millisecond
		if c.entryDuration = 200 * time.Microsecond; index == 0 {
			stallDuration *= 2
		}
		n.schedule(time.Duration(index)*100*time.Millisecond, func() { c.stallPeriodically(stallDuration) })
	}
	n.newUnevenLoad(6000).run(3 * time.Second)
	n.checkChains()
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Zero(t, n.companies[1].core.GetStatus().View) })
}
