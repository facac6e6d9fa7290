package agent

import (
	"math"
	"time"
)

// never is a deadline that does not expire. Adding a timeout to it does not overflow.
const never = time.Duration(math.MaxInt64 / 2)

// pollInterval is how often a condition that no input reports is tested again.
const pollInterval = 5 * time.Millisecond

// clock holds the time of a Core's current input, and collects the deadline of its next Step.
type clock struct{ now, deadline time.Duration }

// scheduleStep requests a Step at deadline, unless that has passed.
func (c *clock) scheduleStep(deadline time.Duration) {
	if deadline > c.now {
		c.deadline = min(c.deadline, deadline)
	}
}

// pollDeadline reports whether deadline has passed, and otherwise schedules a Step for it.
func (c *clock) pollDeadline(deadline time.Duration) bool {
	c.scheduleStep(deadline)
	return deadline <= c.now
}

// rateBudget is a rate limiter in virtual time: each use moves it forward by
// its cost, and it may run ahead of the clock by a burst.
type rateBudget time.Duration

func (b *rateBudget) isAvailable(now, burst time.Duration) bool {
	return time.Duration(*b) <= now+burst
}

func (b *rateBudget) charge(now, cost time.Duration) {
	*b = rateBudget(max(time.Duration(*b), now) + cost)
}

func (b *rateBudget) take(now, cost, burst time.Duration) bool {
	if !b.isAvailable(now, burst) {
		return false
	}
	b.charge(now, cost)
	return true
}

// conditionTimer records since when a condition has been false.
type conditionTimer struct {
	isTrue  bool
	endedAt time.Duration
}

func (t *conditionTimer) update(now time.Duration, isTrue bool) {
	if t.isTrue {
		t.endedAt = now
	}
	t.isTrue = isTrue
}

// getEndTime returns when the condition became false, or never while it is true.
func (t *conditionTimer) getEndTime() time.Duration {
	if t.isTrue {
		return never
	}
	return t.endedAt
}
