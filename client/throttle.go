package client

import "time"

const (
	// A refusal costs a node nearly as much as a write, so the pauses after it are longer than other backoffs.
	minOverloadPause = 50 * time.Millisecond
	maxOverloadPause = time.Second
)

// throttle holds the calls of one lane that an overloaded node has refused. The lane takes no new operation
// meanwhile, so the overload reaches the callers instead of becoming a backlog (journal/admission.md).
type throttle struct {
	refusedCalls []*call
	// pause doubles with each round of refusals, and halves if a call has succeeded since the previous round.
	pause        time.Duration
	hasSucceeded bool
}

// throttleCallLocked sends refused again after the lane's pause, together with the other refused calls.
func (c *Client) throttleCallLocked(refused *call) {
	throttled := &c.lanes[refused.lane]
	throttled.refusedCalls = append(throttled.refusedCalls, refused)
	if len(throttled.refusedCalls) > 1 {
		return
	}
	if throttled.hasSucceeded {
		throttled.pause /= 2
	} else {
		throttled.pause *= 2
	}
	throttled.pause, throttled.hasSucceeded = min(max(throttled.pause, minOverloadPause), maxOverloadPause), false
	time.AfterFunc(addJitter(throttled.pause), func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.readyCalls, throttled.refusedCalls = append(throttled.refusedCalls, c.readyCalls...), nil
		c.grantReservationsLocked(throttled)
		c.markUnsentLocked()
	})
}

// pauseLocked takes no new operation for duration, as an overloaded node has asked.
func (c *Client) pauseLocked(duration time.Duration) {
	if duration == 0 || c.isPaused {
		return
	}
	c.isPaused = true
	time.AfterFunc(addJitter(min(duration, maxOverloadPause)), func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.isPaused = false
		for kind := range c.lanes {
			c.grantReservationsLocked(&c.lanes[kind])
		}
	})
}
