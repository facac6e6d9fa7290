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
	// Delays are noisy. The leader's counts only beyond the candidate's peak plus both margins.
	delayMarginPercent = 50
	minDelayGain       = 20 * time.Millisecond
	// toleratedDelayLoss is the part of a candidate's higher delay that is taken for noise.
	toleratedDelayLoss = 5 * time.Millisecond
	// preferenceBonus is the distance that an operator's preference outweighs.
	preferenceBonus = 100 * time.Millisecond
	// capacityMarginPercent is the further processor time that another node must have for a node's load.
	capacityMarginPercent = 50
)

// Assessment estimates the latency that a node would add to a write as the leader.
type Assessment struct {
	Node                                    string
	Defect                                  Defect
	IsPreferred, HasMissingLink, HasPenalty bool
	// Distance is the part due to the lowest round trips to a majority and to the clients.
	Distance time.Duration
	// CommitDelay is what the node currently adds to a commit, whatever the cause. PeakDelay is the highest such value
	// of the last peakDelayWindow. A leader is judged by the first, and a candidate by the second.
	CommitDelay, PeakDelay time.Duration
	// VoteDelay is what the node's routes add to the votes of the fastest quorum of companies.
	VoteDelay time.Duration
	// loadDelay is the part of a measurement that the node's own load explains, which would move to its successor.
	loadDelay time.Duration
	// cause names the largest part of CommitDelay for an operator.
	cause string
}

// AssessNode returns the Assessment of the named node among voters. It returns false without a current report.
func (m *Monitor) AssessNode(now time.Time, name string, voters []string) (Assessment, bool) {
	report := m.findReport(now, name)
	if report == nil || len(voters) == 0 {
		return Assessment{}, false
	}
	var roundTrips []time.Duration
	var others []*Report
	var weightedSum, totalRate float64
	for _, voter := range voters {
		var roundTrip time.Duration
		if voter != name {
			roundTrip = report.getRoundTrip(voter)
		}
		roundTrips = append(roundTrips, roundTrip)
		if voterReport := m.findReport(now, voter); voterReport != nil {
			if voterReport.Defect < DefectOutdatedState && !m.slowNodes[voter].isListed { // Otherwise its clients leave.
				weightedSum += float64(voterReport.WriteRate) * float64(roundTrip)
				totalRate += float64(voterReport.WriteRate)
			}
			if voter != name {
				others = append(others, voterReport)
			}
		}
	}
	slices.Sort(roundTrips)
	assessment := report.assessCommits(name, others)
	assessment.VoteDelay = computeRouteDelay(report, others)
	assessment.Distance = commitsPerWrite*roundTrips[len(voters)/2] + time.Duration(weightedSum/max(totalRate, 1))
	return assessment, true
}

// assessCommits returns an Assessment without Distance and VoteDelay.
func (r *Report) assessCommits(name string, others []*Report) Assessment {
	assessment := Assessment{
		Node: name, Defect: r.Defect, IsPreferred: r.IsPreferred, HasMissingLink: r.HasMissingLink,
		HasPenalty: r.HasPenalty, PeakDelay: r.PeakDelay, cause: "a lossy or congested network",
	}
	hasCapacity := func(other *Report) bool {
		return 100*other.AvailableMillicores > (100+capacityMarginPercent)*r.UsedMillicores
	}
	if !slices.ContainsFunc(others, hasCapacity) {
		assessment.loadDelay = wakeUpsPerSample * max(0, r.TimerDelay-idleTimerDelay)
	}
	assessment.CommitDelay = max(0, r.ResponseDelay-assessment.loadDelay) + max(0, r.SyncDelay-assessment.loadDelay)
	if wakeUpsPerSample*r.TimerDelay > max(r.ResponseDelay, r.SyncDelay)/2 {
		assessment.cause = "pauses or a wait for its processors"
	} else if r.SyncDelay > r.ResponseDelay {
		assessment.cause = "a slow disk"
	}
	return assessment
}

func (r *Report) getRoundTrip(node string) time.Duration {
	for _, roundTrip := range r.RoundTrips {
		if roundTrip.Node == node {
			return roundTrip.Duration
		}
	}
	return unreachableRoundTrip
}

func (a Assessment) getDelay() time.Duration { return a.CommitDelay + a.VoteDelay }

func (a Assessment) getPeakDelay() time.Duration {
	return max(a.CommitDelay, a.PeakDelay) + a.VoteDelay
}

// getSeverity ranks a missing link between DefectNone and the defects.
func (a Assessment) getSeverity() int {
	if a.Defect == DefectNone && !a.HasMissingLink {
		return -1
	}
	return int(a.Defect)
}

// getCost ranks the candidates that have the same severity.
func (a Assessment) getCost() time.Duration {
	cost := a.Distance + a.getPeakDelay()
	if a.HasPenalty {
		return cost + preferenceBonus
	}
	if a.IsPreferred {
		return cost - preferenceBonus
	}
	return cost
}

// computeDelayGain returns the part of delay that exceeds otherDelay by more than the margins.
func computeDelayGain(delay, otherDelay time.Duration) time.Duration {
	return max(0, delay-otherDelay*(100+delayMarginPercent)/100-minDelayGain)
}

// computeGains returns what candidate saves beyond the margins. Either part can be negative.
func computeGains(leader, candidate Assessment) (distanceGain, delayGain time.Duration) {
	leaderDistance := max(0, leader.Distance-commitsPerWrite*leader.loadDelay)
	distanceGain = leaderDistance*(100-distanceMarginPercent)/100 - candidate.Distance - minDistanceGain
	delayLoss := candidate.getDelay() - leader.getDelay()
	switch {
	case candidate.HasPenalty:
		distanceGain = min(0, distanceGain)
	// A preference must not attract leadership to a node that would pass it back for its delay.
	case candidate.IsPreferred && !leader.IsPreferred && delayLoss < minDelayGain/2:
		distanceGain += preferenceBonus
	case leader.IsPreferred && !candidate.IsPreferred && distanceGain > 0:
		distanceGain = max(0, distanceGain-preferenceBonus)
	}
	delayGain = computeDelayGain(leader.getDelay(), candidate.getPeakDelay()) - max(0, delayLoss-toleratedDelayLoss)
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
	case leader.VoteDelay > leader.CommitDelay:
		return describe("delays votes by its route to other companies", leader.VoteDelay, candidate.VoteDelay)
	}
	return describe("delays commits, mostly by "+leader.cause, leader.CommitDelay, candidate.CommitDelay)
}
