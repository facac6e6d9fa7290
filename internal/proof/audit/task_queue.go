package audit

import (
	"sync"
	"sync/atomic"
)

// maxQueuedTaskCount limits how far the private lane runs ahead of the shared one.
const maxQueuedTaskCount = 4096

// taskQueue runs the tasks of one producer in order on another goroutine, and discards those after the first error.
type taskQueue struct {
	tasks     chan func() error
	pending   sync.WaitGroup
	err       error
	hasFailed atomic.Bool
}

func (q *taskQueue) start() {
	q.tasks = make(chan func() error, maxQueuedTaskCount)
	go func() {
		for task := range q.tasks {
			if q.err == nil {
				q.err = task()
				q.hasFailed.Store(q.err != nil)
			}
			q.pending.Done()
		}
	}()
}

func (q *taskQueue) addTask(task func() error) {
	q.pending.Add(1)
	q.tasks <- task
}

// waitUntilIdle returns the first error. The producer may then read what the tasks write, until its next addTask.
func (q *taskQueue) waitUntilIdle() error {
	q.pending.Wait()
	return q.err
}

// close waits for the tasks, and returns the first error.
func (q *taskQueue) close() error {
	close(q.tasks)
	return q.waitUntilIdle()
}
