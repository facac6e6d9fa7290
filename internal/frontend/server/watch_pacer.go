package server

import (
	"context"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/company/admission"
)

const (
	// A page is charged watchPageCost of processor time, and watchByteCost for each byte.
	watchPageCost = 60 * time.Microsecond
	watchByteCost = time.Nanosecond
	// maxWatchBurst is the resolution of the runtime's timers.
	maxWatchBurst = time.Millisecond
)

// watchPacer spreads the pages of all watches evenly over time, so that many watches get fewer and larger pages. One
// entry would otherwise make all of them runnable ahead of the next write. The zero value is ready.
type watchPacer struct {
	mutex sync.Mutex
	// nextTime is when the earlier pages are paid for.
	nextTime time.Time
	// idleQueues has the newest queue of the private and of the shared chain.
	idleQueues [2]idleQueue
}

// idleQueue holds the watches that wait for the entry at index. Only the holder of slot follows the node's progress.
type idleQueue struct {
	index uint64
	slot  chan struct{}
}

// reservePage returns how long a page of byteCount bytes must wait.
func (p *watchPacer) reservePage(now time.Time, byteCount int) time.Duration {
	cost := watchPageCost + time.Duration(byteCount)*watchByteCost
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delay := max(p.nextTime.Sub(now), -maxWatchBurst)
	p.nextTime = now.Add(delay + time.Duration(float64(cost)/admission.WatchSendShare.GetProcessorCount()))
	return delay
}

// enterIdleQueue returns once each earlier watch that waits at the same index as cursor has called leave.
func (p *watchPacer) enterIdleQueue(ctx context.Context, cursor *viewCursor) (leave func(), err error) {
	queue, index := &p.idleQueues[0], cursor.privateIndex
	if isSharedView(cursor.view) {
		queue, index = &p.idleQueues[1], cursor.sharedIndex
	}
	p.mutex.Lock()
	if queue.slot == nil || queue.index != index {
		*queue = idleQueue{index, make(chan struct{}, 1)}
	}
	slot := queue.slot
	p.mutex.Unlock()
	select {
	case slot <- struct{}{}:
		return func() { <-slot }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
