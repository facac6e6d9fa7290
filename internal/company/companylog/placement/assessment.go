package placement

import (
	"fmt"
	"slices"
	"time"
)

const (
	// commitsPerWrite weighs the round trip to a majority against that to the clients. A private write waits for
	// up to two commits, and a handoff for about five.
	commitsPerWrite = 2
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
	// preferenceBonus is the distance that an operator's preference outweighs.
	preferenceBonus = 100 * time.Millisecond
)

// Assessment estimates the latency that a node would add to a write as the leader.
type Assessment struct {
	Node                        string
	Defect                      Defect
	IsPreferred, HasMissingLink bool
	// Distance is the part due to the round trips to a majority and to the clients.
	Distance time.Duration
	// LoadDelay is the part of a measurement that the node's own load can explain.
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
	if report.LeaderProcessorDelay == missingLinkDelay {
		assessment.HasMissingLink = true
	} else if name != m.name {
		assessment.ProcessorDelay = max(report.ProcessorDelay, report.LeaderProcessorDelay)
	}
	assessment.Distance = commitsPerWrite*roundTrips[len(voters)/2] + time.Duration(weightedSum/max(totalRate, 1))
	return assessment, true
}

// assessDelays returns an Assessment without Distance.
func (r *Report) assessDelays(name string) Assessment {
	loadDelay := wakeUpsPerSample * max(0, r.TimerDelay-idleTimerDelay)
	return Assessment{
		Node: name, Defect: r.Defect, IsPreferred: r.IsPreferred, LoadDelay: loadDelay,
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

// getSeverity ranks a missing link between DefectNone and the defects.
func (a Assessment) getSeverity() int {
	if a.Defect == DefectNone && !a.HasMissingLink {
		return -1
	}
	return int(a.Defect)
}

// getCost ranks the candidates that have the same severity.
func (a Assessment) getCost() time.Duration {
	if a.IsPreferred {
		return a.Distance + a.getDelay() - preferenceBonus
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
		distanceGain += preferenceBonus
	case leader.IsPreferred && !candidate.IsPreferred && distanceGain > 0:
		distanceGain = max(0, distanceGain-preferenceBonus)
	}
	delayGain = max(0, leader.getDelay()-2*candidate.getDelay()-minDelayGain) - max(0, delayLoss-toleratedDelayLoss)
	return distanceGain, delayGain
}

// isClearlyBetter is the rule that moves leadership.
func isClearlyBetter(candidate, leader Assessment) bool {
	if candidate.getSeverity() != leader.getSeverity() {
		return candidate.getSeverity() < leader.getSeverity()
	}
	distanceGain, delayGain := computeGains(leader, candidate)
	return distanceGain+delayGain > 0
}

// describeDisadvantage completes a sentence whose subject is leader.
func describeDisadvantage(leader, candidate Assessment) string {
	describe := func(cause string, own, other time.Duration) string {
		return fmt.Sprintf("%s (%s, against %s on %s)",
			cause, own.Round(time.Millisecond), other.Round(time.Millisecond), candidate.Node)
	}
	distanceGain, delayGain := computeGains(leader, candidate)
	switch {
	case candidate.Defect != leader.Defect:
		return leader.Defect.String()
	case candidate.getSeverity() != leader.getSeverity():
		return "lacks a link to another company while shared writes stall"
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
