package admission

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// The node is overloaded once every wait of a write has exceeded targetWriteDelay for overloadTime. A refusal
// costs nearly as much as a write, so it first asks clients to pause, for PauseFactor times the excess. overloadTime
// exceeds the burst that follows a change of leader.
const (
	targetWriteDelay = 25 * time.Millisecond
	overloadTime     = time.Second
	PauseFactor      = 4
)

// Processors holds a queue for each kind of work that clients can start in any amount. The Go scheduler has no
// priorities, so each step of a commit would otherwise wait behind all of that work (journal/admission.md).
type Processors struct {
	// UnaryWrites is apart from StreamWrites, whose clients obey a pause and would otherwise lose their share.
	StreamWrites, UnaryWrites                   *WriteQueue
	PointReads, Scans, WatchPages, Preparations ProcessorQueue
}

func newProcessors() Processors {
	return Processors{
		StreamWrites: NewWriteQueue(SmallWriteShare), UnaryWrites: NewWriteQueue(SmallWriteShare),
		PointReads: NewProcessorQueue(PointReadShare), Scans: NewProcessorQueue(PageReadShare),
		WatchPages: NewProcessorQueue(PageReadShare), Preparations: NewProcessorQueue(PreparationShare),
	}
}

// ProcessorQueue lets work run on a ProcessorShare, in the order of arrival.
type ProcessorQueue struct {
	slots *semaphore.Weighted
	lease time.Duration
}

// NewProcessorQueue returns an empty queue.
func NewProcessorQueue(share ProcessorShare) ProcessorQueue {
	return ProcessorQueue{semaphore.NewWeighted(max(1, int64(share.GetProcessorCount()))), share.Lease}
}

// AcquireSlot waits for a slot, which is held until release is called or the lease has passed.
func (q ProcessorQueue) AcquireSlot(ctx context.Context) (release func(), err error) {
	return timing.AcquireLease(ctx, q.slots, q.lease)
}

// WriteQueue is a ProcessorQueue without a lease, which also detects an overload.
type WriteQueue struct {
	queue     ProcessorQueue
	startTime time.Time
	// lastShortWait is the time after startTime at which a wait last ended within targetWriteDelay.
	lastShortWait atomic.Int64
	// overloadEnd is when the overload ends, unless another wait is long before then.
	overloadEnd atomic.Int64
}

// NewWriteQueue returns an empty queue.
func NewWriteQueue(share ProcessorShare) *WriteQueue {
	return &WriteQueue{queue: NewProcessorQueue(share), startTime: time.Now()}
}

// AcquireSlot waits for a slot, which is held until ReleaseSlot. It returns the pause to ask of the client, and the
// refusal for its calls, if any.
func (q *WriteQueue) AcquireSlot() (pause time.Duration, refusal error) {
	arrival := time.Since(q.startTime)
	_ = q.queue.slots.Acquire(context.Background(), 1) // It fails only when the context ends.
	now := time.Since(q.startTime)
	delay := now - arrival
	if delay <= targetWriteDelay {
		q.lastShortWait.Store(int64(now))
		return 0, nil
	}
	isLasting := arrival-time.Duration(q.lastShortWait.Load()) > overloadTime
	if !isLasting && now > time.Duration(q.overloadEnd.Load()) {
		return 0, nil
	}
	q.overloadEnd.Store(int64(now + overloadTime))
	return PauseFactor * (delay - targetWriteDelay), ProcessorDelay.CheckDuration(delay)
}

// ReleaseSlot undoes AcquireSlot.
func (q *WriteQueue) ReleaseSlot() { q.queue.slots.Release(1) }
