package agent

import (
	"slices"
	"time"
)

const (
	// maxTimeoutLevel keeps a timeout from overflowing. It allows hours.
	maxTimeoutLevel = 16
	// timeoutsPerDecrement is how long certificates must arrive for the timeouts to halve.
	timeoutsPerDecrement = 4
)

// timeoutLevels decides how often the timeouts are doubled. They grow without a practical limit, so a view change
// ends on any network. But f members cannot raise them, and an outage leaves them as they were: the level is the
// lesser of that at which f + 1 different proposers have failed, and that at which a view has failed while each
// member that is heard now was heard too.
type timeoutLevels struct {
	faultCount int
	// failedLevels and heardLevels are indexed by member.
	failedLevels, heardLevels []int
	// heard holds the members that have sent a frame in the current view.
	heard memberSet
	level int
	// changedAt is when the levels were last raised or decremented.
	changedAt time.Duration
}

func newTimeoutLevels(memberCount, faultCount int) timeoutLevels {
	return timeoutLevels{
		faultCount: faultCount, failedLevels: make([]int, memberCount), heardLevels: make([]int, memberCount),
	}
}

func (l *timeoutLevels) markHeard(member int) {
	l.heard.add(member)
	l.level = min(l.level, l.heardLevels[member])
}

// recordFailure ends the view of proposer.
func (l *timeoutLevels) recordFailure(now time.Duration, proposer int) {
	raised := min(l.level+1, maxTimeoutLevel)
	l.failedLevels[proposer] = max(l.failedLevels[proposer], raised)
	for member := range l.heardLevels {
		if l.heard.contains(member) {
			l.heardLevels[member] = max(l.heardLevels[member], raised)
		}
	}
	l.heard, l.changedAt = memberSet{}, now
	l.level = slices.Sorted(slices.Values(l.failedLevels))[len(l.failedLevels)-1-l.faultCount]
}

// recordCertificate lowers all levels if they have not changed for several times the current timeout.
func (l *timeoutLevels) recordCertificate(now, timeout time.Duration) {
	if now < l.changedAt+timeoutsPerDecrement*timeout {
		return
	}
	l.level, l.changedAt = max(0, l.level-1), now
	for member := range l.failedLevels {
		l.failedLevels[member] = max(0, l.failedLevels[member]-1)
		l.heardLevels[member] = max(0, l.heardLevels[member]-1)
	}
}
