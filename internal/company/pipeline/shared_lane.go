package pipeline

import (
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
)

// sharedLane is the state of the replica's shared tasks.
type sharedLane struct {
	isExecuting, isSuspended bool
	taskStartTime            time.Time
}

// TakeSharedTask returns the next task, or nil. The driver executes it, and then calls FinishSharedTask.
func (p *Pipeline) TakeSharedTask() *replica.SharedTask { return p.takeTask(p.replica.TakeSharedTask) }

// TakeLoadTask is TakeSharedTask for load; see replica.Replica.TakeLoadTask.
func (p *Pipeline) TakeLoadTask(load *replica.SkipLoad) *replica.SharedTask {
	return p.takeTask(func() *replica.SharedTask { return p.replica.TakeLoadTask(load) })
}

func (p *Pipeline) takeTask(take func() *replica.SharedTask) *replica.SharedTask {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.sharedLane.isSuspended {
		return nil
	}
	task := take()
	if task != nil {
		p.sharedLane.isExecuting, p.sharedLane.taskStartTime = true, p.options.Scheduler.GetTime()
	}
	return task
}

// FinishSharedTask takes an executed task.
func (p *Pipeline) FinishSharedTask(task *replica.SharedTask) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sharedLane.isExecuting = false
	p.flusher.busyTime += p.options.Scheduler.GetTime().Sub(p.sharedLane.taskStartTime)
	if err := p.finishStepLocked(p.replica.FinishSharedTask(task)); err != nil || p.sharedLane.isSuspended {
		return err
	}
	_, demand := p.replica.GetFlushDemand()
	return p.flushIfDueLocked(demand)
}

// SuspendSharedLane prevents further tasks until ResumeSharedLane, and reports whether one is still outstanding.
func (p *Pipeline) SuspendSharedLane() (isExecuting bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sharedLane.isSuspended = true
	return p.sharedLane.isExecuting
}

// ResumeSharedLane undoes SuspendSharedLane.
func (p *Pipeline) ResumeSharedLane() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sharedLane.isSuspended = false
	p.options.WakeSharedLane()
}

// ReportDivergence pauses the shared lane; see replica.Replica.ReportDivergence.
func (p *Pipeline) ReportDivergence(cause error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.finishStepLocked(p.replica.ReportDivergence(cause))
}
