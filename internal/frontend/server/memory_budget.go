package server

import (
	"container/list"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

const (
	// reservationTimeout bounds the wait for memory. The call is then refused.
	reservationTimeout = 20 * time.Second
	// unreadTimeout is how long a client may leave a response unread while others need its memory. Its
	// connection is then closed.
	unreadTimeout = 5 * time.Second
	// evictionInterval is the time between a waiting reservation's searches for unread responses.
	evictionInterval = 100 * time.Millisecond
)

// memoryBudget bounds the memory of all requests and responses. It has a part for each kind of work that can
// stall alone, so that a stall refuses no other kind. The worst case is the sum of the limits,
// replica.QueryMemoryBytes and the memory of replica.OutcomeSlotCount.
type memoryBudget struct {
	// policy counts the calls, and what they hold besides the pools.
	policy admission.Policy
	// received holds requests until they are decoded, and decoding holds them until they are admitted.
	received *receiveBudget
	decoding *memoryPool
	// anonymous holds the HTTP requests that are not calls.
	anonymous *memoryPool
	// The other pools hold a call's memory until its response is sent.
	writes                           [contract.Shared + 1]*memoryPool
	points, pages, receipts, imports *memoryPool
	// forwardedPages holds the pages that other nodes have asked for. Those nodes hold memory of their own pages
	// meanwhile, so with one pool the nodes would wait for each other.
	forwardedPages *memoryPool
	// sharedPageQuota is no further memory. It limits the part of pages that reads can hold while they wait for other
	// companies.
	sharedPageQuota *memoryPool
	// waitingImports holds the requests that wait for imports, as they can throughout an outage of other companies.
	waitingImports *memoryPool
}

func newMemoryBudget() *memoryBudget {
	return &memoryBudget{
		received:  &receiveBudget{limitBytes: admission.ReceiveMemory.Max, chargedBytes: map[*connection]int{}},
		anonymous: newMemoryPool(admission.AnonymousMemory), decoding: newMemoryPool(admission.DecodingMemory),
		writes: [...]*memoryPool{
			contract.Private: newMemoryPool(admission.PrivateWriteMemory),
			contract.Shared:  newMemoryPool(admission.SharedWriteMemory),
		},
		points: newMemoryPool(admission.PointReadMemory), receipts: newMemoryPool(admission.ReceiptMemory),
		pages: newMemoryPool(admission.PageMemory), sharedPageQuota: newMemoryPool(admission.SharedPageMemory),
		imports: newMemoryPool(admission.ImportMemory), waitingImports: newMemoryPool(admission.WaitingImportMemory),
		forwardedPages: newMemoryPool(admission.ForwardedPageMemory),
	}
}

// memoryPool is one part of a memoryBudget.
type memoryPool struct {
	limit admission.Limit
	free  *semaphore.Weighted

	mutex sync.Mutex
	// unsent holds each *reservation that waits for its client, oldest first.
	unsent list.List
}

func newMemoryPool(limit admission.Limit) *memoryPool {
	return &memoryPool{limit: limit, free: semaphore.NewWeighted(int64(limit.Max))}
}

// reservation is memory of a pool. One goroutine owns it until beginSending; release is safe for concurrent use.
type reservation struct {
	pool      *memoryPool
	byteCount int

	connection *connection
	sendTime   time.Time
	element    *list.Element
}

// tryReserve does not wait. A size above the pool's limit takes the whole pool.
func (p *memoryPool) tryReserve(byteCount int) (*reservation, error) {
	reserved := &reservation{pool: p}
	return reserved, reserved.resize(byteCount)
}

// reserve is tryReserve with a wait, in order of arrival, of at most reservationTimeout.
func (p *memoryPool) reserve(ctx context.Context, byteCount int) (*reservation, error) {
	reserved, refusal := p.tryReserve(byteCount)
	if refusal == nil {
		return reserved, nil
	}
	ctx, cancel := context.WithTimeout(ctx, reservationTimeout)
	defer cancel()
	byteCount = min(byteCount, p.limit.Max)
	go func() {
		for timing.Sleep(ctx, evictionInterval) {
			p.evictUnread(byteCount)
		}
	}()
	if p.free.Acquire(ctx, int64(byteCount)) != nil {
		return reserved, refusal
	}
	reserved.byteCount = byteCount
	return reserved, nil
}

// evictUnread closes connections whose responses have been unread for unreadTimeout, until it has freed byteCount.
func (p *memoryPool) evictUnread(byteCount int) {
	var evicted []*connection
	p.mutex.Lock()
	for element := p.unsent.Front(); element != nil && byteCount > 0; element = element.Next() {
		oldest := element.Value.(*reservation)
		if time.Since(oldest.sendTime) < unreadTimeout {
			break
		}
		evicted = append(evicted, oldest.connection)
		byteCount -= oldest.byteCount
	}
	p.mutex.Unlock()
	for _, connection := range evicted {
		_ = connection.Close() // Its reader reports the end.
	}
}

// resize changes the size, or returns an admission.OverloadError.
func (r *reservation) resize(byteCount int) error {
	pool := r.pool
	growth := min(byteCount, pool.limit.Max) - r.byteCount
	if growth < 0 {
		pool.free.Release(int64(-growth))
	} else if growth > 0 && !pool.free.TryAcquire(int64(growth)) {
		pool.evictUnread(growth)
		if !pool.free.TryAcquire(int64(growth)) {
			return admission.OverloadError{Limit: pool.limit}
		}
	}
	r.byteCount += growth
	return nil
}

// meterEntries returns a context under which a point read of a large entry first grows r, or is refused.
func (r *reservation) meterEntries(ctx context.Context) context.Context {
	const copyCount = 3 // the block, the entry and the response
	return chain.WithMemoryMeter(ctx, func(byteCount int) error { return r.resize(max(r.byteCount, copyCount*byteCount)) })
}

// beginSending reports that the memory now waits for the client of recipient, whose end releases it.
func (r *reservation) beginSending(recipient *connection) {
	r.pool.mutex.Lock()
	r.connection, r.sendTime = recipient, time.Now()
	r.element = r.pool.unsent.PushBack(r)
	r.pool.mutex.Unlock()
	if !recipient.addUnsent(r) {
		r.release()
	}
}

// release returns the memory. It does nothing if r is nil or was released before.
func (r *reservation) release() {
	if r == nil {
		return
	}
	r.pool.mutex.Lock()
	byteCount := r.byteCount
	r.byteCount = 0
	if r.element != nil {
		r.pool.unsent.Remove(r.element)
	}
	r.pool.mutex.Unlock()
	r.pool.free.Release(int64(byteCount))
	if r.connection != nil {
		r.connection.removeUnsent(r)
	}
}
