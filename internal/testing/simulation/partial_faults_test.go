package simulation

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/company/companylog/placement"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/test/knownbug"
	"github.com/nerova-freight/ledger/test/slowtest"
)

const (
	// The gap between two faults exceeds the time for which a node's delay counts against it.
	partialFaultDuration, partialFaultInterval = 3 * time.Second, 12 * time.Second
	// Each company sends a private write and a shared one in each writeInterval.
	writeInterval             = 100 * time.Millisecond
	privateLimit, sharedLimit = 50 * time.Millisecond, 250 * time.Millisecond
	// A slow node may pause writes for maxPause, and delay those that start within maxSlowTime.
	maxPause, maxSlowTime = time.Second, 2 * time.Second
	// maxOutageRecoveryTime follows the end of an outage.
	maxOutageRecoveryTime = 3 * time.Second
	warmupTime            = 500 * time.Millisecond
	// After lateCallDelay, a client repeats the calls that were in flight when a fault started.
	lateCallDelay = 15 * time.Millisecond
	// The probes' results are this old at most when a node reports them.
	probeAge = 500 * time.Millisecond
)

// partialFault starts a fault at target, or at its company. It returns the function that ends it.
type partialFault func(s *faultSchedule, target *node) (end func())

// partialFaults has the kinds of "nerova bench --faults". A name's prefix selects the target's role.
var partialFaults = map[string]partialFault{
	"company-outage": func(s *faultSchedule, target *node) func() { return s.cutOff(target.company) },
	"quorum-outage": func(s *faultSchedule, target *node) func() {
		return s.cutOff(target.company, s.companies[(slices.Index(s.companies, target.company)+1)%len(s.companies)])
	},
	"leader-slow-route": func(_ *faultSchedule, target *node) func() {
		return setUntilEnd(&target.routeDelay, 300*time.Millisecond)
	},
	"leader-narrow-route": func(_ *faultSchedule, target *node) func() {
		return setUntilEnd(&target.routeBytesPerSecond, 5000)
	},
	"leader-one-way-route": func(s *faultSchedule, target *node) func() { return setUntilEnd(&s.mutedNode, target) },
	"follower-narrow-link": func(_ *faultSchedule, target *node) func() {
		return setUntilEnd(&target.meshBytesPerSecond, 10_000)
	},
}

func init() {
	for _, role := range []string{"leader-", "follower-"} {
		partialFaults[role+"kill"] = func(s *faultSchedule, target *node) func() { return s.killNode(target) }
		partialFaults[role+"pause"] = func(s *faultSchedule, target *node) func() { return s.pauseNode(target) }
		partialFaults[role+"stutter"] = newStarvation(300*time.Millisecond, 50*time.Millisecond)
		partialFaults[role+"starved"] = newStarvation(90*time.Millisecond, 10*time.Millisecond)
		partialFaults[role+"slow-disk"] = func(_ *faultSchedule, target *node) func() {
			return setUntilEnd(&target.diskDelay, 50*time.Millisecond)
		}
	}
}

func setUntilEnd[Value any](field *Value, value Value) (end func()) {
	previous := *field
	*field = value
	return func() { *field = previous }
}

func newStarvation(pause, run time.Duration) partialFault {
	return func(s *faultSchedule, target *node) func() {
		for start := time.Duration(0); start+pause < partialFaultDuration; start += pause + run {
			s.schedule(start, func() { s.schedule(pause, s.pauseNode(target)) })
		}
		return func() {}
	}
}

// faultSchedule runs one fault at a time under a steady load. It stands in for what needs sockets: the SDK, whose
// clients leave an impaired node, and the probes of other companies.
type faultSchedule struct {
	*world
	// impairedNode gets no request once it has stopped leading. The other companies do not receive mutedNode's frames.
	impairedNode, mutedNode *node
	writes                  []*timedWrite
	loadEndTime             time.Duration
	// longestPause is that of any writes under any fault so far.
	longestPause time.Duration
}

type timedWrite struct {
	*request
	isShared           bool
	startTime, endTime time.Duration
	// refusingNode has refused the last attempt. Like the SDK, the client then tries another one.
	refusingNode *node
}

func (s *faultSchedule) cutOff(companies ...*company) (end func()) {
	for index, company := range companies {
		company.side = 1 + index
	}
	return s.healPartition
}

func (s *faultSchedule) sendWrites(sender *company) {
	for _, write := range []*timedWrite{
		{request: s.newRequest(sender, s.newPut())}, {request: s.newRequest(sender, s.newRegistration()), isShared: true},
	} {
		write.startTime, s.writes = s.now, append(s.writes, write)
		s.sendWrite(write)
	}
	s.schedule(s.drawDuration(writeInterval/2, 3*writeInterval/2), func() {
		if s.now < s.loadEndTime {
			s.sendWrites(sender)
		}
	})
}

func (s *faultSchedule) sendWrite(write *timedWrite) {
	p := drawItem(s.world, slices.DeleteFunc(slices.Clone(write.company.nodes),
		func(n *node) bool { return n == s.impairedNode || n == write.refusingNode })).process
	p.schedule(meshLatency, func() {
		respond := p.newResponder(write.request)
		err := p.service.Submit(write.Request, callTimeout, func(response service.Response, err error) {
			if respond(response, err); !write.isAnswered {
				s.sendWrite(write)
			} else if write.endTime == 0 {
				write.endTime = s.now
			}
		})
		if err != nil {
			write.refusingNode = p.node
			s.schedule(10*time.Millisecond, func() { s.sendWrite(write) })
		}
	})
}

// reportConditions gives each node the round trips that its probes would have measured.
func (s *faultSchedule) reportConditions() {
	for _, reporter := range s.listNodes() {
		condition := placement.Condition{UsedMillicores: 200, AvailableMillicores: 4000, FaultCount: 1}
		for _, other := range s.companies {
			if other != reporter.company {
				roundTrip := s.getProbeRoundTrip(reporter, other)
				condition.Routes = append(condition.Routes, placement.Route{RoundTrip: roundTrip, Limit: roundTrip})
			}
		}
		if p := reporter.process; p != nil {
			p.schedule(s.drawDuration(probeAge/2, probeAge), func() { p.log.SetCondition(condition) })
		}
	}
	s.schedule(probeAge/2, s.reportConditions)
}

func (s *faultSchedule) getProbeRoundTrip(from *node, to *company) time.Duration {
	const unreachableRoundTrip, largeProbeBytes = 2 * time.Second, 8 << 10
	if from == s.mutedNode || from.company.side != to.side {
		return unreachableRoundTrip
	}
	roundTrip := 2 * s.linkLatency
	for _, end := range []*node{from, to.findLeader()} {
		if end != nil {
			if roundTrip += end.routeDelay; end.routeBytesPerSecond > 0 {
				roundTrip += largeProbeBytes * time.Second / time.Duration(end.routeBytesPerSecond)
			}
		}
	}
	return min(roundTrip, unreachableRoundTrip)
}

// measureImpact returns the longest time without an answer to the selected writes, and the start of the last one that
// missed its limit, counted from startTime.
func (s *faultSchedule) measureImpact(
	sender *company, isShared bool, startTime time.Duration,
) (longestPause, recoveryTime time.Duration) {
	limit := map[bool]time.Duration{false: privateLimit, true: sharedLimit}[isShared]
	writes := slices.DeleteFunc(slices.Clone(s.writes),
		func(write *timedWrite) bool { return write.company != sender || write.isShared != isShared })
	slices.SortFunc(writes, func(a, b *timedWrite) int { return int(a.endTime - b.endTime) })
	oldestStartTime := s.now
	for index, write := range slices.Backward(writes) {
		oldestStartTime = min(oldestStartTime, write.startTime)
		pauseStartTime := oldestStartTime
		if index > 0 {
			pauseStartTime = max(pauseStartTime, writes[index-1].endTime)
		}
		longestPause = max(longestPause, write.endTime-pauseStartTime)
		if write.endTime-write.startTime > limit {
			recoveryTime = max(recoveryTime, write.startTime-startTime, 1)
		}
	}
	return longestPause, recoveryTime
}

func (s *faultSchedule) listTerms() (terms []uint64) {
	for _, company := range s.companies {
		terms = append(terms, company.findLeader().process.status.Term)
	}
	return terms
}

// runFault gives a third of the faults to the proposer.
func (s *faultSchedule) runFault(t *testing.T, name string) {
	s.impairedNode, s.loadEndTime = nil, s.now+warmupTime+partialFaultDuration+maxOutageRecoveryTime+sharedLimit
	for _, company := range s.companies {
		s.sendWrites(company)
	}
	s.runFor(warmupTime)
	victim := drawItem(s.world, s.companies)
	if proposer := victim.findLeader().process.agent.GetStatus().Proposer; s.drawChance(33) {
		victim = s.companies[slices.IndexFunc(s.companies, func(c *company) bool { return c.name == proposer })]
	}
	kind, _, _ := strings.Cut(name, "-")
	if s.impairedNode = victim.findLeader(); kind == "follower" {
		s.impairedNode = victim.findFollower()
	}
	startTime, expectedTerms := s.now, s.listTerms()
	s.writes = slices.DeleteFunc(s.writes, func(write *timedWrite) bool { return write.isAnswered })
	for _, write := range s.writes {
		if write.company == victim {
			s.schedule(lateCallDelay, func() { s.sendWrite(write) })
		}
	}
	s.schedule(partialFaultDuration, partialFaults[name](s, s.impairedNode))
	s.runFor(partialFaultInterval)
	require.Zero(t, s.unansweredCount, "%s left writes unanswered", name)
	if kind == "leader" {
		expectedTerms[slices.Index(s.companies, victim)]++
	}
	require.Equal(t, expectedTerms, s.listTerms(), "%s at %s: only an impaired leader is replaced", name, victim.name)
	for _, sender := range s.companies {
		for _, isShared := range []bool{false, true} {
			var pauseLimit, recoveryLimit time.Duration
			switch {
			case kind == "follower", !isShared && (kind != "leader" || sender != victim):
				pauseLimit = map[bool]time.Duration{false: privateLimit, true: sharedLimit}[isShared]
			case isShared && (name == "leader-one-way-route" || name == "leader-narrow-route"):
				// These routes carry no batch, so the pause lasts until the leader has been replaced, which is a known issue.
				pauseLimit, recoveryLimit = maxSlowTime, maxSlowTime
			case kind == "leader", name == "company-outage" && sender != victim:
				pauseLimit, recoveryLimit = maxPause, maxSlowTime
			default:
				pauseLimit = partialFaultDuration + maxOutageRecoveryTime
				recoveryLimit = pauseLimit
			}
			pause, recoveryTime := s.measureImpact(sender, isShared, startTime)
			s.longestPause = max(s.longestPause, pause)
			const format = "%s at %s: writes of %s (shared: %t) paused for %s, and were late until %s"
			if pause > pauseLimit || recoveryTime > recoveryLimit {
				t.Errorf(format, name, victim.name, sender.name, isShared, pause, recoveryTime)
			} else if sender == victim && recoveryTime > 0 {
				t.Logf(format, name, victim.name, sender.name, isShared, pause, recoveryTime)
			}
		}
	}
}

// runPartialFaults returns the longest pause in the cloud case: 2 ms are added to each sync, and a round trip between
// companies takes 20 ms.
func runPartialFaults(t *testing.T, options Options, names ...string) time.Duration {
	s := &faultSchedule{}
	require.NoError(t, runWorld(options, 1, []int{3, 3, 3, 3}, func(w *world) {
		s.world, w.linkLatency = w, 10*time.Millisecond
		w.frameFilters = []frameFilter{func(from, _ *node, _ []wire.Message) bool { return from != s.mutedNode }}
		for _, node := range w.listNodes() {
			node.diskDelay = 2 * time.Millisecond
		}
		s.reportConditions()
		w.runFor(3 * time.Second)
		for _, name := range names {
			s.runFault(t, name)
		}
		w.requireProgress()
	}))
	return s.longestPause
}

func TestPartialFaultSeeds(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithEachCombination(t, func(t *testing.T, options Options) {
		options.Seed += 4 * (*firstSeed - 1)
		names := slices.Sorted(maps.Keys(partialFaults))
		// The four combinations of engines share one shuffled list of all kinds.
		rand.New(rand.NewPCG(*firstSeed, 0)).Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		var selected []string
		for index := int(options.Seed % 4); index < len(names); index += 4 {
			selected = append(selected, names[index])
		}
		runPartialFaults(t, options, selected...)
	})
}

func TestLeaderWhoseRouteCarriesNoBatchPausesHandoffsForAtMostASecond(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	pause := runPartialFaults(t, getOptions(t, 1), "leader-one-way-route")
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.LessOrEqual(t, pause, maxPause) })
}
