package node

import (
	"time"

	"github.com/nerova-freight/ledger/contract"
)

// sharedLane is the state of the goroutine that executes the replica's shared tasks.
type sharedLane struct {
	wakeup                   chan struct{}
	isExecuting, isSuspended bool
}

func (l *sharedLane) wake() {
	select {
	case l.wakeup <- struct{}{}:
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
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.suspendSharedLaneLocked() {
		m.monitors[contract.Shared].abandon()
	}
	return nil
}

func (m *stateMachine) executeSharedTasks() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for m.ctx.Err() == nil {
		isExecuted, err := m.executeSharedTaskLocked()
		if err != nil {
			return err
		}
		if !isExecuted {
			m.mutex.Unlock()
			select {
			case <-m.sharedLane.wakeup:
			case <-m.ctx.Done():
			}
			m.mutex.Lock()
		}
	}
	return nil
}

// executeSharedTaskLocked executes the next task, if there is one, and releases the mutex meanwhile.
func (m *stateMachine) executeSharedTaskLocked() (isExecuted bool, err error) {
	lane := &m.sharedLane
	if lane.isSuspended {
		return false, nil
	}
	task := m.replica.TakeSharedTask()
	if task == nil {
		return false, nil
	}
	lane.isExecuting = true
	m.mutex.Unlock()
	startTime := time.Now()
	task.Execute()
	m.monitors[contract.Shared].guard.endSlot()
	m.mutex.Lock()
	lane.isExecuting = false
	m.flusher.busyTime += time.Since(startTime)
	if err := m.deliverLocked(m.replica.FinishSharedTask(task)); err != nil || lane.isSuspended {
		return true, err
	}
	_, demand := m.replica.GetFlushDemand()
	return true, m.flushIfDueLocked(demand)
}

// suspendSharedLaneLocked prevents further tasks, and waits for the current one. It returns false if that hangs.
func (m *stateMachine) suspendSharedLaneLocked() bool {
	lane := &m.sharedLane
	lane.isSuspended = true
	for lane.isExecuting && m.monitors[contract.Shared].checkProgress() == nil {
		m.mutex.Unlock()
		time.Sleep(time.Millisecond)
		m.mutex.Lock()
	}
	return !lane.isExecuting
}

func (m *stateMachine) resumeSharedLaneLocked() {
	m.sharedLane.isSuspended = false
	m.sharedLane.wake()
}
