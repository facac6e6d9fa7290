package placement

import (
	"fmt"
	"slices"
	"time"
)

const (
	// commitsPerWrite weighs the round trip to a majority. A private write waits for up to two commits, and a handoff
	// for about five.
	commitsPerWrite = 2
	// clientRoundTripWeight is measured: 10 ms to the clients add 20 ms to the private p99 (journal/leader-choice.md).
	clientRoundTripWeight = 2
	// unreachableRoundTrip stands for the round trip to a node that does not answer.
	unreachableRoundTrip = time.Second
	// idleTimerDelay is how late the timers of an idle process can run.
	idleTimerDelay = 2 * time.Millisecond

	// Distances are stable, so a candidate needs only a small margin.
	distanceMarginPercent = 10
	minDistanceGain       = 5 * time.Millisecond
	// Delays are noisy. The leader's counts only beyond twice the candidate's plus minDelayGain.
	minDelayGain = 20 * time.Millisecond
	// toleratedDelayLoss is the part of a candidate's higher delay that is taken for noise.
	toleratedDelayLoss = 5 * time.Millisecond
	// preferenceMargin is the distance that an operator's preference outweighs.
	preferenceMargin = 100 * time.Millisecond
)

// Assessment estimates the latency that a node would add to a write as the leader.
type Assessment struct {
	Node        string
	Defect      Defect
	IsPreferred bool
	// Distance is the part due to the round trips to a majority and to the clients.
	Distance time.Duration
	// LoadDelay is the part of a round trip that the node's own load can explain.
	LoadDelay time.Duration
	// The delays exclude the node's own load, which would move to its successor.
	DiskDelay, NetworkDelay, ProcessorDelay time.Duration
}

// AssessNode returns the Assessment of the named node among voters. It returns false without a current report.
func (m *Monitor) AssessNode(now time.Time, name string, voters []string) (Assessment, bool) {
	report := m.findReport(now, name)
	if report == nil || len(voters) == 0 {
		return Assessment{}, false
	}
	var roundTrips []time.Duration
	var weightedSum, totalRate float64
	for _, voter := range voters {
		var roundTrip time.Duration
		if voter != name {
			roundTrip = report.getRoundTrip(voter)
		}
		roundTrips = append(roundTrips, roundTrip)
		if voterReport := m.findReport(now, voter); voterReport != nil {
			weightedSum += float64(voterReport.WriteRate) * float64(roundTrip)
			totalRate += float64(voterReport.WriteRate)
		}
	}
	slices.Sort(roundTrips)
	assessment := report.assessDelays(name)
	// A moderate load lengthens all of a node's round trips alike, so it explains at most the shortest.
	loadDelay, shortest := report.getLoadDelay(), roundTrips[min(1, len(voters)-1)]
	assessment.LoadDelay = min(loadDelay, shortest+max(0, loadDelay-minDelayGain))
	if name != m.name {
		assessment.ProcessorDelay = max(report.ProcessorDelay, report.LeaderProcessorDelay)
	}
	clientRoundTrip := time.Duration(weightedSum / max(totalRate, 1))
	assessment.Distance = commitsPerWrite*roundTrips[len(voters)/2] + clientRoundTripWeight*clientRoundTrip
	return assessment, true
}

func (r *Report) getLoadDelay() time.Duration {
	return wakeUpsPerSample * max(0, r.TimerDelay-idleTimerDelay)
}

// assessDelays returns an Assessment without Distance.
func (r *Report) assessDelays(name string) Assessment {
	loadDelay := r.getLoadDelay()
	return Assessment{
		Node: name, Defect: r.Defect, IsPreferred: r.IsPreferred,
		DiskDelay:      max(0, r.SyncDelay-loadDelay),
		NetworkDelay:   commitsPerWrite * max(0, r.Jitter-loadDelay),
		ProcessorDelay: r.ProcessorDelay,
	}
}

func (r *Report) getRoundTrip(node string) time.Duration {
	for _, roundTrip := range r.RoundTrips {
		if roundTrip.Node == node {
			return roundTrip.Duration
		}
	}
	return unreachableRoundTrip
}

func (a Assessment) getDelay() time.Duration { return a.DiskDelay + a.NetworkDelay + a.ProcessorDelay }

// getCost ranks the candidates that have the same defect.
func (a Assessment) getCost() time.Duration {
	if a.IsPreferred {
		return a.Distance + a.getDelay() - preferenceMargin
	}
	return a.Distance + a.getDelay()
}

// computeGains returns what candidate saves beyond the margins. Either part can be negative.
func computeGains(leader, candidate Assessment) (distanceGain, delayGain time.Duration) {
	leaderDistance := max(0, leader.Distance-commitsPerWrite*leader.LoadDelay)
	distanceGain = leaderDistance*(100-distanceMarginPercent)/100 - candidate.Distance - minDistanceGain
	delayLoss := candidate.getDelay() - leader.getDelay()
	switch {
	// A preference must not attract leadership to a node that would pass it back for its delay.
	case candidate.IsPreferred && !leader.IsPreferred && delayLoss < minDelayGain/2:
		distanceGain += preferenceMargin
	case leader.IsPreferred && !candidate.IsPreferred && distanceGain > 0:
		distanceGain = max(0, distanceGain-preferenceMargin)
	}
	delayGain = max(0, leader.getDelay()-2*candidate.getDelay()-minDelayGain) - max(0, delayLoss-toleratedDelayLoss)
	return distanceGain, delayGain
}

// isBetterByMargin is the rule that moves leadership.
func isBetterByMargin(candidate, leader Assessment) bool {
	if candidate.Defect != leader.Defect {
		return candidate.Defect < leader.Defect
	}
	distanceGain, delayGain := computeGains(leader, candidate)
	return distanceGain+delayGain > 0
}

// describeLeaderProblem completes a sentence whose subject is leader.
func describeLeaderProblem(leader, candidate Assessment) string {
	describe := func(cause string, own, other time.Duration) string {
		return fmt.Sprintf("%s (%s, against %s on %s)",
			cause, own.Round(time.Millisecond), other.Round(time.Millisecond), candidate.Node)
	}
	distanceGain, delayGain := computeGains(leader, candidate)
	switch {
	case candidate.Defect != leader.Defect:
		return leader.Defect.String()
	case distanceGain >= delayGain && candidate.IsPreferred && !leader.IsPreferred:
		return "is not a preferred leader"
	case distanceGain >= delayGain:
		return describe("has long round trips to a majority and the clients", leader.Distance, candidate.Distance)
	case leader.DiskDelay >= max(leader.NetworkDelay, leader.ProcessorDelay):
		return describe("has a slow disk", leader.DiskDelay, candidate.DiskDelay)
	case leader.NetworkDelay >= leader.ProcessorDelay:
		return describe("has a lossy or congested network", leader.NetworkDelay, candidate.NetworkDelay)
	}
	return describe("waits for its processors", leader.ProcessorDelay, candidate.ProcessorDelay)
}
