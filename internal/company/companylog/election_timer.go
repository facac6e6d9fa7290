package companylog

import (
	"math/rand/v2"
	"time"
)

const (
	// maxPreVoteShift caps the doubling of the delay between pre-votes. Those fail while no majority is reachable,
	// which a longer timeout does not help.
	maxPreVoteShift = 3
	// maxVoteShift caps the doubling of a vote's timeout, at 100 s by default.
	maxVoteShift = 10
	// silenceTimeoutFactor is the least number of election timeouts after which checkAwaitedNodes ends a wait.
	silenceTimeoutFactor = 4
)

// electionTimer holds the deadline of a node that does not lead. Its timeouts grow until an election ends.
type electionTimer struct {
	heartbeatInterval time.Duration
	random            *rand.Rand
	deadline          time.Time
	// preVoteCount and voteCount are the phases that this node has entered since it last heard a leader.
	preVoteCount, voteCount int
}

// resetBackoff restores the shortest timeouts.
func (t *electionTimer) resetBackoff() { t.preVoteCount, t.voteCount = 0, 0 }

// waitForPreVote sets the deadline of a pre-vote that is expected to take expectedDuration.
func (t *electionTimer) waitForPreVote(now time.Time, expectedDuration time.Duration) {
	t.setRandomDeadline(now, t.heartbeatInterval<<min(t.preVoteCount, maxPreVoteShift)+expectedDuration*3/2)
}

// waitForVote sets the deadline of a vote that is expected to take expectedDuration, and doubles the next one's.
func (t *electionTimer) waitForVote(now time.Time, expectedDuration time.Duration) {
	t.voteCount++
	t.setRandomDeadline(now, t.getVoteTimeout(expectedDuration))
}

func (t *electionTimer) getVoteTimeout(expectedDuration time.Duration) time.Duration {
	return t.heartbeatInterval<<min(t.voteCount, maxVoteShift) + expectedDuration*3/2
}

func (t *electionTimer) setRandomDeadline(now time.Time, timeout time.Duration) {
	t.deadline = now.Add(timeout + time.Duration(t.random.Int64N(int64(timeout)/2+1)))
}

// getEarliestDeadline returns the earliest of deadlines that is not zero, or zero.
func getEarliestDeadline(deadlines ...time.Time) (earliest time.Time) {
	for _, deadline := range deadlines {
		if earliest.IsZero() || !deadline.IsZero() && deadline.Before(earliest) {
			earliest = deadline
		}
	}
	return earliest
}

// hasExpired reports whether deadline is set and has been reached.
func hasExpired(deadline, now time.Time) bool { return !deadline.IsZero() && !now.Before(deadline) }
