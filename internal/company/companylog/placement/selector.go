package placement

import (
	"cmp"
	"slices"
	"time"
)

const (
	// confirmationTime is how long a better node must exist before it gets the leadership.
	confirmationTime = time.Second
	// A gain below promptGain takes longer in proportion, up to maxSlowdown times. A transfer pauses a distant
	// company's handoffs for a second or more, which a small or passing gain does not repay.
	promptGain  = 20 * time.Millisecond
	maxSlowdown = 20
	// After n transfers that did not help, that time is multiplied by 4^n.
	maxFutileCount = 3
	// settleTime is the time without a better node after which the last transfer counts as helpful.
	settleTime = 2 * time.Second
	// maxStep keeps a pause of the leader from counting as observed time.
	maxStep = 250 * time.Millisecond

	// A node that was slow as the leader may look fast as a follower, so it goes on reporting its processor delay
	// for minPenaltyTime, doubled with each recurrence.
	minPenaltyTime = time.Minute
	maxPenaltyTime = time.Hour
)

// Decision is the result of comparing the leader with the candidates.
type Decision struct {
	// Reason, unless empty, says why another node is better. It completes a sentence about the leader.
	Reason string
	// Successor is empty unless leadership should move now.
	Successor string
}

// Selector holds the hysteresis of one leadership term. The zero value is ready to use.
type Selector struct {
	// FutileCount is the number of consecutive automatic transfers, up to the one that began this term, that are
	// not known to have helped.
	FutileCount uint64

	lastTime time.Time
	// worseTime grows while a better node exists and shrinks otherwise. bestTime is the time since one did.
	worseTime, bestTime time.Duration
}

// SelectLeader is called at each report interval.
func (s *Selector) SelectLeader(now time.Time, leader Assessment, candidates []Assessment) Decision {
	var step time.Duration
	if !s.lastTime.IsZero() {
		step = min(now.Sub(s.lastTime), maxStep)
	}
	s.lastTime = now
	best, isFound := findSuccessor(leader, candidates)
	if !isFound {
		s.worseTime = max(0, s.worseTime-step)
		s.bestTime += step
		if s.bestTime >= settleTime && s.worseTime == 0 {
			s.FutileCount = 0
		}
		return Decision{}
	}
	if best.getSeverity() == leader.getSeverity() {
		distanceGain, delayGain := computeGains(leader, best)
		step = max(step*min(distanceGain+delayGain, promptGain)/promptGain, step/maxSlowdown)
	}
	s.worseTime += step
	s.bestTime = 0
	decision := Decision{Reason: describeDisadvantage(leader, best)}
	requiredTime := confirmationTime << (2 * min(s.FutileCount, maxFutileCount))
	if leader.Defect >= DefectOutdatedState {
		requiredTime -= confirmationTime // The leader answers no client meanwhile.
	}
	if s.worseTime >= requiredTime {
		s.worseTime = 0
		decision.Successor = best.Node
	}
	return decision
}

// findSuccessor returns the best candidate that is clearly better than leader and would itself stay the leader. Failing
// that it considers only the best of all nodes, so that constant assessments never lead to a cycle.
func findSuccessor(leader Assessment, candidates []Assessment) (Assessment, bool) {
	nodes := raiseDelaysToMedian(append(slices.Clip(candidates), leader))
	slices.SortStableFunc(nodes, CompareCandidates)
	leader = nodes[slices.IndexFunc(nodes, func(node Assessment) bool { return node.Node == leader.Node })]
	for _, node := range nodes {
		wouldStay := !slices.ContainsFunc(nodes, func(other Assessment) bool { return isClearlyBetter(other, node) })
		if wouldStay && isClearlyBetter(node, leader) {
			return node, true
		}
	}
	return nodes[0], isClearlyBetter(nodes[0], leader)
}

// raiseDelaysToMedian returns a copy of nodes in which none has less than their median delay. Among equally
// slow nodes, one always has a low measurement by chance.
func raiseDelaysToMedian(nodes []Assessment) []Assessment {
	raised := slices.SortedStableFunc(slices.Values(nodes), func(a, b Assessment) int {
		return cmp.Compare(a.getDelay(), b.getDelay())
	})
	medianIndex := (len(raised) - 1) / 2
	for i := range medianIndex {
		raised[i].DiskDelay = raised[medianIndex].DiskDelay
		raised[i].NetworkDelay = raised[medianIndex].NetworkDelay
		raised[i].ProcessorDelay = raised[medianIndex].ProcessorDelay
	}
	return raised
}

// CompareCandidates orders the better leader first.
func CompareCandidates(a, b Assessment) int {
	return cmp.Or(cmp.Compare(a.getSeverity(), b.getSeverity()), cmp.Compare(a.getCost(), b.getCost()))
}

// penalty is the delay that a node had when it last gave up leadership for being slow.
type penalty struct {
	delay, duration time.Duration
	endTime         time.Time
}

// RecordResignation tells the Monitor that its node follows a Decision.
func (m *Monitor) RecordResignation(now time.Time) {
	if m.own.ProcessorDelay >= minDelayGain {
		m.StartPenalty(now, m.own.ProcessorDelay)
	}
}

// StartPenalty makes the node report delay, which it had as the leader, for at least minPenaltyTime.
func (m *Monitor) StartPenalty(now time.Time, delay time.Duration) {
	duration := minPenaltyTime
	if now.Sub(m.penalty.endTime) < maxPenaltyTime {
		duration = min(2*m.penalty.duration, maxPenaltyTime)
	}
	m.penalty = penalty{delay, duration, now.Add(duration)}
}
