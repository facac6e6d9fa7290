package server

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// A read counts against a workerLimit for at most a lease. One that takes longer probably waits for the
// archive, and must not block the others.
const (
	pageLease  = 100 * time.Millisecond
	pointLease = 2 * time.Millisecond
)

// workerLimit queues CPU-bound reads. The Go scheduler has no priorities, so each step of a write
// would otherwise wait behind all of them (journal/width.md).
type workerLimit struct {
	slots *semaphore.Weighted
	lease time.Duration
}

// newWorkerLimit returns a limit of three quarters of the processors, rounded down.
func newWorkerLimit(lease time.Duration) workerLimit {
	return workerLimit{semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)*3/4))), lease}
}

// acquireSlot waits for a slot, which is held until release is called or the lease has passed.
func (l workerLimit) acquireSlot(ctx context.Context) (release func(), err error) {
	return timing.AcquireLease(ctx, l.slots, l.lease)
}
