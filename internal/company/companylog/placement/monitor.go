// Package placement chooses the node that should lead a company.
//
// Each node's Monitor exchanges a Report with every other node at short intervals. On the leader, a Selector
// compares the nodes' Assessments and names a successor that is clearly better. A node is judged by how late it
// exchanges messages and syncs, not by the cause of that. Both are passive, and neither
// affects safety: a wrong choice costs one leadership transfer.
package placement

import (
	"math"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// sampleCount is the number of round trips that are kept for each peer.
	sampleCount = 16
	// maxRoundTrip rejects an echo of a timestamp from an earlier process.
	maxRoundTrip = time.Minute
	// reportLifetime is how long the last report of a silent peer counts.
	reportLifetime = 2 * time.Second
	// clockTolerance is the largest difference between two wall clocks that agree.
	clockTolerance = 2 * time.Second

	// The timer delay rises quickly and falls slowly. maxTimerDelay limits the effect of one long pause.
	timerRiseWeight, timerFallWeight = 4, 16
	maxTimerDelay                    = 2 * time.Second
	// wakeUpsPerSample is the number of timer delays that a round trip or a sync is assumed to include.
	wakeUpsPerSample = 4
	// A delay is current for currentDelayWindow, which has three reports, and counts against a candidate for
	// peakDelayWindow. Among nodes that are slow equally often, the leader thus rarely looks worse by chance.
	currentDelayWindow = 300 * time.Millisecond
	peakDelayWindow    = 8 * time.Second
)

// Defect is a reason not to lead. A higher value is more severe.
type Defect uint8

// The defects.
const (
	DefectNone Defect = iota
	// DefectCutOff marks a node that reaches too few other companies for a quorum.
	DefectCutOff
	// DefectSharedPause marks a node that cannot execute shared transactions.
	DefectSharedPause
	DefectWrongClock
	DefectDiskFull
	// DefectOutdatedState marks a node that applies entries much later than another.
	DefectOutdatedState
	DefectStopping
)

// String completes a sentence whose subject is the node.
func (d Defect) String() string {
	return [...]string{
		"is healthy", "reaches too few other companies", "cannot execute shared transactions",
		"has a clock that differs from most other nodes'",
		"has a nearly full disk", "has an outdated state", "is stopping",
	}[d]
}

// Condition is what a node knows about itself from outside the company log.
type Condition struct {
	Defect      Defect
	IsPreferred bool
	// HasMissingLink marks a node that has links to a quorum of companies, but has lacked another while shared writes
	// stalled under it. That is less severe than any Defect.
	HasMissingLink bool
	// UsedMillicores is the processor time that the node takes, and AvailableMillicores what it could get.
	UsedMillicores, AvailableMillicores uint64
	// LoadPercent is the used part of the processors or of the client connections that a leader should have.
	LoadPercent uint64
	// Routes has an element for each other voting company, and FaultCount of those may be faulty.
	Routes     []Route
	FaultCount uint64
	// RequestsLargeProbes asks all nodes to show whether their routes are as narrow as this one's may be.
	RequestsLargeProbes bool
	// WriteRate is the number of writes per second that the node takes from its own clients.
	WriteRate uint64
}

// Progress is what a node has applied under the leader of Term. It is the zero value unless the node serves.
type Progress struct{ Term, AppliedIndex uint64 }

// RoundTrip is the lowest recent round-trip time to a node.
type RoundTrip struct {
	Node     string
	Duration time.Duration
}

// Report is one node's message to another.
type Report struct {
	// Timestamp is the sender's monotonic clock. Echo is the receiver's last Timestamp plus the time for which the
	// sender has held it, or zero.
	Timestamp, Echo time.Duration
	// InboundDelay is the highest excess of the receiver's current reports over their lowest transit time.
	InboundDelay time.Duration
	// WallTime is the sender's wall clock, since the Unix epoch.
	WallTime time.Duration
	Condition
	Progress
	// SyncDelay is the duration of a sync. ResponseDelay is how late the sender currently runs, or exchanges messages
	// with a majority. PeakDelay is their highest sum in the last peakDelayWindow.
	SyncDelay, ResponseDelay, PeakDelay time.Duration
	// HasPenalty marks a node that has recently lost leadership for being slow.
	HasPenalty bool
	// TimerDelay is how late the sender's timers run, whatever the cause.
	TimerDelay time.Duration
	RoundTrips []RoundTrip
}

type peer struct {
	name        string
	report      Report
	receiveTime time.Time
	// roundTrips and transitTimes hold the last samples, oldest first. An echo names only the newest report, so it
	// hides the reports that waited for a retransmission. A transit time includes the offset between two clocks.
	roundTrips, transitTimes []time.Duration
	// inboundDelays has the excess of each transit time over the lowest, and linkDelays the sums of both directions.
	inboundDelays, linkDelays peakWindow
	isClockDifferent          bool
}

func (p *peer) isCurrent(now time.Time) bool {
	return len(p.roundTrips) > 0 && now.Sub(p.receiveTime) < reportLifetime
}

func appendSample(samples []time.Duration, sample time.Duration) []time.Duration {
	return append(samples[max(0, len(samples)+1-sampleCount):], sample)
}

// Monitor measures one node and keeps the other nodes' reports.
type Monitor struct {
	name string
	// intervalCount counts the calls of GetNextInterval.
	intervalCount uint64
	// origin is the zero of this process's timestamps.
	origin     time.Time
	peers      []*peer
	condition  Condition
	timerDelay time.Duration
	// timerDelays has each sample of timerDelay, and commitDelays each sum that Report.PeakDelay covers.
	timerDelays, commitDelays peakWindow
	syncs                     syncMeter
	penalty                   penalty
	// own is the part of the last reports that is equal for all receivers.
	own       Report
	slowNodes slowNodeList
	// readReplicas exchange reports, but do not affect the estimates of other nodes.
	readReplicas []string
}

// NewMonitor returns the Monitor of the named node. nonce must differ between its processes.
func NewMonitor(name string, now time.Time, nonce uint64) *Monitor {
	const maxOriginOffset = 1 << 55
	return &Monitor{name: name, origin: now.Add(-time.Duration(1 + nonce%maxOriginOffset))}
}

// SetNodes lists the company's nodes, which may include this one. readReplicas are among names.
func (m *Monitor) SetNodes(names []string, readReplicas ...string) {
	var peers []*peer
	for _, name := range names {
		if known := m.findPeer(name); known != nil {
			peers = append(peers, known)
		} else if name != m.name {
			peers = append(peers, &peer{name: name})
		}
	}
	m.peers, m.readReplicas = peers, readReplicas
}

func (m *Monitor) isReadReplica(name string) bool { return slices.Contains(m.readReplicas, name) }

func (m *Monitor) findPeer(name string) *peer {
	if index := slices.IndexFunc(m.peers, func(p *peer) bool { return p.name == name }); index >= 0 {
		return m.peers[index]
	}
	return nil
}

// SetCondition replaces the node's Condition from the next reports on.
func (m *Monitor) SetCondition(condition Condition) { m.condition = condition }

// RecordTimerDelay records how long after its deadline a periodic timer ran.
func (m *Monitor) RecordTimerDelay(now time.Time, delay time.Duration) {
	m.timerDelays.addSample(now, delay)
	weight := timerFallWeight
	if delay > m.timerDelay {
		weight = timerRiseWeight
	}
	m.timerDelay = timing.UpdateAverage(m.timerDelay, min(delay, maxTimerDelay), weight)
}

// GetNextInterval shortens interval by a varying part of up to 30%. Equal intervals would miss a pause that
// recurs with the same period, as under a processor quota.
func (m *Monitor) GetNextInterval(interval time.Duration) time.Duration {
	m.intervalCount++
	const intervalStepCount, intervalStepDivisor = 7, 20
	_, fraction := math.Modf(float64(m.intervalCount) * math.Phi)
	return interval - time.Duration(fraction*intervalStepCount)*interval/intervalStepDivisor
}

// BeginSync records the start of a sync.
func (m *Monitor) BeginSync(now time.Time) { m.syncs.startTimes = append(m.syncs.startTimes, now) }

// FinishSync records the end of a sync that BeginSync started. Their order does not affect the mean.
func (m *Monitor) FinishSync(now time.Time) { m.syncs.finishSync(now) }

// AddressedReport is a Report and its receiver.
type AddressedReport struct {
	Node string
	Report
}

// BuildReports ends a measuring interval and returns a report for each peer. defect is added to the Condition.
func (m *Monitor) BuildReports(now, wallTime time.Time, defect Defect, progress Progress) []AddressedReport {
	m.own = Report{
		Timestamp: now.Sub(m.origin), WallTime: time.Duration(wallTime.UnixNano()), Condition: m.condition,
		SyncDelay: m.syncs.finishInterval(now), TimerDelay: m.timerDelay, Progress: progress,
	}
	m.own.HasPenalty = now.Before(m.penalty.endTime)
	var voters []*peer
	differentClockCount := 0
	for _, p := range m.peers {
		if p.isCurrent(now) && !m.isReadReplica(p.name) {
			m.own.RoundTrips = append(m.own.RoundTrips, RoundTrip{p.name, slices.Min(p.roundTrips)})
			voters = append(voters, p)
			if p.isClockDifferent {
				differentClockCount++
			}
		}
	}
	m.own.ResponseDelay = max(m.timerDelays.getPeak(now, currentDelayWindow), attributeLinkDelays(now, voters))
	m.commitDelays.addSample(now, m.own.ResponseDelay+m.own.SyncDelay)
	m.own.PeakDelay = m.commitDelays.getPeak(now, peakDelayWindow)
	m.own.Defect = max(m.own.Defect, defect)
	if 2*differentClockCount > len(voters)+1 {
		m.own.Defect = max(m.own.Defect, DefectWrongClock)
	}
	reports := make([]AddressedReport, len(m.peers))
	for i, p := range m.peers {
		reports[i] = AddressedReport{p.name, m.own}
		if !p.receiveTime.IsZero() {
			reports[i].Echo = p.report.Timestamp + now.Sub(p.receiveTime)
			reports[i].InboundDelay = p.inboundDelays.getPeak(now, currentDelayWindow)
		}
	}
	return reports
}

// HandleReport records the report of a peer.
func (m *Monitor) HandleReport(now, wallTime time.Time, from string, report Report) {
	p := m.findPeer(from)
	if p == nil {
		return
	}
	p.report = report
	p.receiveTime = now
	transitTime := now.Sub(m.origin) - report.Timestamp
	if len(p.transitTimes) > 0 && (transitTime-p.transitTimes[0]).Abs() > maxRoundTrip {
		p.transitTimes = nil
	}
	p.transitTimes = appendSample(p.transitTimes, transitTime)
	p.inboundDelays.addSample(now, transitTime-slices.Min(p.transitTimes))
	roundTrip := now.Sub(m.origin) - report.Echo
	if report.Echo == 0 || roundTrip < 0 || roundTrip > maxRoundTrip {
		return
	}
	p.roundTrips = appendSample(p.roundTrips, roundTrip)
	p.isClockDifferent = (time.Duration(wallTime.UnixNano()) - report.WallTime).Abs() > clockTolerance+roundTrip
}

// GetMedianWallTimes returns the two middle clocks of all nodes, which are equal for an odd number. wallTime, which is
// this node's, replaces a clock that agrees with it. A silent node counts with its last report.
func (m *Monitor) GetMedianWallTimes(now, wallTime time.Time) (earlier, later time.Time) {
	times := []time.Time{wallTime}
	for _, p := range m.peers {
		if p.receiveTime.IsZero() {
			continue
		}
		peerTime := time.Unix(0, int64(p.report.WallTime)).Add(now.Sub(p.receiveTime))
		if peerTime.Sub(wallTime).Abs() <= clockTolerance {
			peerTime = wallTime
		}
		times = append(times, peerTime)
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[(len(times)-1)/2], times[len(times)/2]
}

// HasReported reports whether the named node is this one, or has sent a report.
func (m *Monitor) HasReported(name string) bool {
	return name == m.name || slices.ContainsFunc(m.peers, func(p *peer) bool {
		return p.name == name && !p.receiveTime.IsZero()
	})
}

// EstimateReplyDelay returns the time within which a majority of the responsive nodes usually answers this one.
func (m *Monitor) EstimateReplyDelay(now time.Time) time.Duration {
	var delays, twoWayDelays []time.Duration
	voterCount := 1
	for _, p := range m.peers {
		if m.isReadReplica(p.name) {
			continue
		}
		if voterCount++; p.isCurrent(now) {
			delays = append(delays, slices.Min(p.roundTrips)+wakeUpsPerSample*p.report.TimerDelay)
			if slices.ContainsFunc(p.report.RoundTrips, func(roundTrip RoundTrip) bool { return roundTrip.Node == m.name }) {
				twoWayDelays = append(twoWayDelays, delays[len(delays)-1])
			}
		}
	}
	// A node that no longer receives this one's reports goes on echoing the last, and thus its earlier round trip.
	if len(twoWayDelays) >= voterCount/2 {
		delays = twoWayDelays
	}
	slices.Sort(delays)
	delay := wakeUpsPerSample * m.timerDelay
	if neededCount := min(len(delays), voterCount/2); neededCount > 0 {
		delay += delays[neededCount-1]
	}
	return delay
}

// GetRoundTrip returns the lowest recent round-trip time to the named node, or 0 if none is known.
func (m *Monitor) GetRoundTrip(name string) time.Duration {
	if p := m.findPeer(name); p != nil && len(p.roundTrips) > 0 {
		return slices.Min(p.roundTrips)
	}
	return 0
}

// GetSyncDelay returns the last reported duration of a sync on the named node.
func (m *Monitor) GetSyncDelay(name string) time.Duration {
	if p := m.findPeer(name); p != nil {
		return p.report.SyncDelay
	}
	return m.own.SyncDelay
}

// GetSilence returns the time since the last report of the named peer, or 0 without one.
func (m *Monitor) GetSilence(now time.Time, name string) time.Duration {
	if p := m.findPeer(name); p != nil && !p.receiveTime.IsZero() {
		return now.Sub(p.receiveTime)
	}
	return 0
}

// findReport returns the current report of the named node, or nil.
func (m *Monitor) findReport(now time.Time, name string) *Report {
	if name == m.name {
		return &m.own
	}
	if p := m.findPeer(name); p != nil && p.isCurrent(now) {
		return &p.report
	}
	return nil
}

// syncMeter estimates the duration of a sync, and ignores a single slow one once it has ended.
type syncMeter struct {
	// startTimes are those of the running syncs, oldest first.
	startTimes []time.Time
	// total and count cover the syncs of the current interval.
	total time.Duration
	count int
	// lastMean and previousMean are the means of the last two intervals that had a sync.
	lastMean, previousMean time.Duration
}

func (s *syncMeter) finishSync(now time.Time) {
	s.total += now.Sub(s.startTimes[0])
	s.count++
	s.startTimes = slices.Delete(s.startTimes, 0, 1)
}

func (s *syncMeter) finishInterval(now time.Time) time.Duration {
	if s.count > 0 {
		*s = syncMeter{startTimes: s.startTimes, lastMean: s.total / time.Duration(s.count), previousMean: s.lastMean}
	}
	delay := min(s.lastMean, s.previousMean)
	if len(s.startTimes) > 0 {
		delay = max(delay, now.Sub(s.startTimes[0]))
	}
	return delay
}
