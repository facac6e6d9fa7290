package node

import (
	"time"

	"github.com/nerova-freight/ledger/contract"
)

func (m *stateMachine) wakeSharedLane() {
	select {
	case m.sharedLaneWakeup <- struct{}{}:
	default:
	}
}

// runSharedLane runs the shared lane until the node stops. It leaves a contract that never returns behind.
func (m *stateMachine) runSharedLane() error {
	result := make(chan error, 1)
	go func() { result <- m.executeSharedTasks() }()
	select {
	case err := <-result:
		return err
	case <-m.ctx.Done():
	}
	if !m.suspendSharedLane() {
		m.monitors[contract.Shared].abandon()
	}
	return nil
}

func (m *stateMachine) executeSharedTasks() error {
	for m.ctx.Err() == nil {
		task := m.pipeline.TakeSharedTask()
		if task == nil {
			select {
			case <-m.sharedLaneWakeup:
			case <-m.ctx.Done():
			}
			continue
		}
		task.Execute()
		m.monitors[contract.Shared].guard.endSlot()
		if err := m.pipeline.FinishSharedTask(task); err != nil {
			return err
		}
	}
	return nil
}

// suspendSharedLane prevents further tasks, and waits for the current one. It returns false if that hangs.
func (m *stateMachine) suspendSharedLane() bool {
	for m.pipeline.SuspendSharedLane() {
		if m.monitors[contract.Shared].checkProgress() != nil {
			return false
		}
		time.Sleep(time.Millisecond)
	}
	return true
}
