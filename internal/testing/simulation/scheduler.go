package simulation

import (
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// scheduler implements timing.Scheduler with the events of a process.
type scheduler struct{ process *process }

func (s scheduler) GetTime() time.Time     { return s.process.world.getTime() }
func (s scheduler) GetWallTime() time.Time { return s.process.getWallTime() }
func (s scheduler) StartTask(task func())  { s.process.scheduleSoon(task) }

func (s scheduler) NewTimer(handleDeadline func()) timing.Timer {
	return &deadlineTimer{process: s.process, handleDeadline: handleDeadline}
}

// deadlineTimer implements timing.Timer.
type deadlineTimer struct {
	timer
	process        *process
	handleDeadline func()
}

func (t *deadlineTimer) Arm(deadline time.Time) {
	t.arm(t.process, max(deadline.Sub(startTime), 0), t.handleDeadline)
}

func (t *deadlineTimer) Disarm() { t.isArmed = false }
