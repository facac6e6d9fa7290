package timing

import "time"

// Scheduler provides the clocks, timers and goroutines of code that owns none. The simulator has its own.
type Scheduler interface {
	// GetTime returns the monotonic clock, and GetWallTime the one that can step.
	GetTime() time.Time
	GetWallTime() time.Time
	// NewTimer returns a timer that is not armed. handleDeadline runs like a task, and must call Disarm.
	NewTimer(handleDeadline func()) Timer
	// StartTask runs task later or concurrently, but never within the call.
	StartTask(task func())
}

// Timer has the methods of DeadlineTimer.
type Timer interface {
	Arm(deadline time.Time)
	Disarm()
}

// SystemScheduler is the Scheduler of a real process.
var SystemScheduler Scheduler = systemScheduler{}

type systemScheduler struct{}

func (systemScheduler) GetTime() time.Time                   { return time.Now() }
func (systemScheduler) GetWallTime() time.Time               { return time.Now() }
func (systemScheduler) NewTimer(handleDeadline func()) Timer { return NewDeadlineTimer(handleDeadline) }
func (systemScheduler) StartTask(task func())                { go withGrownStack(task)() }
