package replica

import (
	"container/list"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// OutcomeSlotCount bounds the reads of a request's entries. Each holds twice MaxReadBytes of entries and blocks.
	OutcomeSlotCount = 4
	// outcomeLease frees the slot of a read that probably waits for the archive.
	outcomeLease = time.Second
)

// AcquireOutcomeSlot waits until the query may read the entries of a request. No other query can use those slots.
func (q *Query) AcquireOutcomeSlot() (release func(), err error) {
	q.unlockLane()
	return timing.AcquireLease(q.ctx, q.replica.outcomeSlots, outcomeLease)
}

// QueryMemoryBytes limits what all queries reserve together, for work whose size the ledger decides.
const QueryMemoryBytes = 128 << 20

// queryMemoryTimeout bounds the wait of the oldest query for memory, whose holders may be waiting for the archive.
const queryMemoryTimeout = 10 * time.Second

// queryMemory is the pool of QueryMemoryBytes.
type queryMemory struct {
	free  *semaphore.Weighted
	mutex sync.Mutex
	// holders has an element for each query with a reservation, oldest first.
	holders list.List
}

// queryReservation is a query's part of a queryMemory. holder is nil while byteCount is 0.
type queryReservation struct {
	byteCount int64
	holder    *list.Element
}

// TryReserveMemory raises what the query holds until it ends to byteCount, and reports whether there was room. A query
// that holds all of QueryMemoryBytes may go on. The query with the oldest reservation waits for room, and meanwhile no
// other gets any, so that concurrent queries cannot all abort each other.
func (q *Query) TryReserveMemory(byteCount int) bool {
	pool, growth := &q.replica.queryMemory, min(int64(byteCount), QueryMemoryBytes)-q.reserved.byteCount
	if growth <= 0 {
		return true
	}
	if !pool.free.TryAcquire(growth) && !q.waitForMemory(growth) {
		return false
	}
	if q.reserved.byteCount += growth; q.reserved.holder == nil {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		q.reserved.holder = pool.holders.PushBack(nil)
	}
	return true
}

// waitForMemory acquires byteCount if the query has the oldest reservation.
func (q *Query) waitForMemory(byteCount int64) bool {
	pool := &q.replica.queryMemory
	pool.mutex.Lock()
	isOldest := q.reserved.holder != nil && q.reserved.holder == pool.holders.Front()
	pool.mutex.Unlock()
	if !isOldest {
		return false
	}
	q.unlockLane()
	ctx, cancel := context.WithTimeout(q.ctx, queryMemoryTimeout)
	defer cancel()
	return pool.free.Acquire(ctx, byteCount) == nil
}

func (q *Query) releaseMemory() {
	if q.reserved.holder == nil {
		return
	}
	pool := &q.replica.queryMemory
	pool.mutex.Lock()
	pool.holders.Remove(q.reserved.holder)
	pool.mutex.Unlock()
	pool.free.Release(q.reserved.byteCount)
}
