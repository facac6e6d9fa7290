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
	// maxStep keeps a single pause of the leader from reaching confirmationTime.
	maxStep = 400 * time.Millisecond
	// The time without a better node counts at 1/recoveryDivisor, so that delays add up that recur every few seconds.
	recoveryDivisor = 4

	// A node that was slow as the leader may look fast as a follower. It has a penalty for minPenaltyTime, doubled with
	// each recurrence: neither its distance nor a preference attracts leadership, and it does not resign for its routes
	// again, which limits the transfers that other companies can cause.
	minPenaltyTime = 15 * time.Second
	maxPenaltyTime = time.Hour
)

// Decision is the result of comparing the leader with the candidates.
type Decision struct {
	// Reason, unless empty, says why another node is better. It completes a sentence about the leader.
	Reason string
	// Successor is empty unless leadership should move now.
	Successor string
	// isForDelay reports that the leader's delay outweighs its distance.
	isForDelay bool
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
	if leader.HasPenalty {
		leader.VoteDelay = 0
	}
	best, isFound := findSuccessor(leader, candidates)
	if !isFound {
		s.worseTime = max(0, s.worseTime-step/recoveryDivisor)
		s.bestTime += step
		if s.bestTime >= settleTime && s.worseTime < confirmationTime/2 {
			s.FutileCount = 0
		}
		return Decision{}
	}
	decision := Decision{Reason: describeDisadvantage(leader, best)}
	if best.getSeverity() == leader.getSeverity() {
		distanceGain, delayGain := computeGains(leader, best)
		decision.isForDelay = delayGain > max(0, distanceGain)
		step = max(step*min(distanceGain+delayGain, promptGain)/promptGain, step/maxSlowdown)
	}
	s.worseTime += step
	s.bestTime = 0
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
	nodes := append(slices.Clone(candidates), leader)
	medianDelay := getMedianDelay(nodes)
	for i := range nodes {
		nodes[i].CommitDelay = max(nodes[i].CommitDelay, medianDelay) // A commit waits for a majority under any leader.
	}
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

// getMedianDelay returns the lower median of the nodes' CommitDelay.
func getMedianDelay(nodes []Assessment) time.Duration {
	delays := make([]time.Duration, len(nodes))
	for i, node := range nodes {
		delays[i] = node.CommitDelay
	}
	return getLowerMedian(delays)
}

// CompareCandidates orders the better leader first.
func CompareCandidates(a, b Assessment) int {
	return cmp.Or(cmp.Compare(a.getSeverity(), b.getSeverity()), cmp.Compare(a.getCost(), b.getCost()))
}

type penalty struct {
	duration time.Duration
	endTime  time.Time
}

// RecordResignation tells the Monitor that its node follows decision.
func (m *Monitor) RecordResignation(now time.Time, decision Decision) {
	if decision.isForDelay {
		m.StartPenalty(now, minPenaltyTime)
	}
}

// StartPenalty sets Report.HasPenalty for at least minDuration.
func (m *Monitor) StartPenalty(now time.Time, minDuration time.Duration) {
	duration := minDuration
	if now.Sub(m.penalty.endTime) < maxPenaltyTime {
		duration = min(max(minDuration, 2*m.penalty.duration), maxPenaltyTime)
	}
	m.penalty = penalty{duration, now.Add(duration)}
}
