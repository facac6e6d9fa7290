package timing

import "time"

// DeadlineTimer calls a function at the earliest deadline that it was given since the last Disarm. It drives
// a passive core, whose mutex must also guard the timer.
type DeadlineTimer struct {
	timer    *time.Timer
	isArmed  bool
	deadline time.Time
}

// NewDeadlineTimer returns a timer that is not armed. handleDeadline runs on its own goroutine, and must call Disarm.
func NewDeadlineTimer(handleDeadline func()) *DeadlineTimer {
	timer := time.AfterFunc(time.Hour, withGrownStack(handleDeadline))
	timer.Stop()
	return &DeadlineTimer{timer: timer}
}

// Arm makes the timer expire no later than deadline.
func (t *DeadlineTimer) Arm(deadline time.Time) {
	if !t.isArmed || deadline.Before(t.deadline) {
		t.isArmed, t.deadline = true, deadline
		t.timer.Reset(time.Until(deadline))
	}
}

// Disarm reports that the timer has expired.
func (t *DeadlineTimer) Disarm() { t.isArmed = false }
