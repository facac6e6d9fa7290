package simulation

import (
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
)

const (
	markerRetryInterval = 250 * time.Millisecond
	// slowTaskDuration is the longest time that a shared task takes while the world is degraded.
	slowTaskDuration = 50 * time.Millisecond
)

// sharedLane is the state of the goroutine that executes a process's shared tasks.
type sharedLane struct {
	task        *replica.SharedTask
	markerTimer timer
}

// driveSharedLane starts the next shared task, which takes effect when it ends.
func (p *process) driveSharedLane() {
	if p.progress.Executed.Slot > p.progress.Applied.Slot {
		p.sharedLane.markerTimer.arm(p, p.world.now+markerRetryInterval, func() {
			p.deliverOutput(p.requireOutput(p.replica.RepeatLostMarkers()))
		})
	}
	if p.isSharedLaneStopped {
		return
	}
	task := p.replica.TakeSharedTask()
	if task == nil {
		return
	}
	p.sharedLane.task = task
	limit := handoffDelay
	if p.world.isDegraded && p.world.drawChance(20) {
		limit = slowTaskDuration
	}
	p.schedule(p.world.drawDuration(handoffDelay/10, limit), p.finishSharedTask)
}

func (p *process) finishSharedTask() {
	if task := p.sharedLane.task; task != nil {
		p.sharedLane.task = nil
		task.Execute()
		output := p.requireOutput(p.replica.FinishSharedTask(task))
		p.world.checkExecution(p, output)
		p.deliverOutput(output)
	}
}

func (p *process) requireOutput(output replica.Output, err error) replica.Output {
	p.world.requireSuccess(err, "drive the replica of "+p.name)
	return output
}

func (p *process) deliverOutput(output replica.Output) {
	p.progress = output.Progress
	p.world.checkSharedReads(p)
	if p.agent != nil {
		p.agent.handleEvents(output.Agent)
	}
	p.intake.AddLaneRecords(output.LaneRecords)
	p.service.RecordAgentBytes(p.world.getTime(), output.AgentBytes)
	p.service.HandleApplied(p.world.getTime(), &output.Progress, output.Requests)
}

// addRequests takes a message of service.Dispatch.
func (p *process) addRequests(message []byte) {
	if replica.IsUnresolvedRecord(message) {
		p.replica.AddUnresolvedRecords(message)
	} else {
		p.intake.AddRequest(message)
	}
}
