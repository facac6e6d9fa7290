package admission

import (
	"container/list"
	"context"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// ReservationTimeout bounds the wait for memory. The call is then refused.
	ReservationTimeout = 20 * time.Second
	// unreadTimeout is how long a client may leave a response unread while others need its memory. Its
	// connection is then closed.
	unreadTimeout = 5 * time.Second
	// evictionInterval is the time between a waiting reservation's searches for unread responses.
	evictionInterval = 100 * time.Millisecond
)

// MemoryBudget bounds the memory of all requests and responses. It has a part for each kind of work that can
// stall alone, so that a stall refuses no other kind. The worst case is the sum of the limits,
// replica.QueryMemoryBytes and the memory of replica.OutcomeSlotCount.
type MemoryBudget struct {
	// Decoding holds requests until they are admitted.
	Decoding *MemoryPool
	// Anonymous holds the HTTP requests that are not calls.
	Anonymous *MemoryPool
	// The other pools hold a call's memory until its response is sent.
	Writes                           [contract.Shared + 1]*MemoryPool
	Points, Pages, Receipts, Imports *MemoryPool
	// ForwardedPages holds the pages that other nodes have asked for. Those nodes hold memory of their own pages
	// meanwhile, so with one pool the nodes would wait for each other.
	ForwardedPages *MemoryPool
	// SharedPageQuota is no further memory. It limits the part of pages that reads can hold while they wait for other
	// companies.
	SharedPageQuota *MemoryPool
	// WaitingImports holds the requests that wait for imports, as they can throughout an outage of other companies.
	WaitingImports *MemoryPool
}

func newMemoryBudget() MemoryBudget {
	return MemoryBudget{
		Anonymous: NewMemoryPool(AnonymousMemory), Decoding: NewMemoryPool(DecodingMemory),
		Writes: [...]*MemoryPool{
			contract.Private: NewMemoryPool(PrivateWriteMemory),
			contract.Shared:  NewMemoryPool(SharedWriteMemory),
		},
		Points: NewMemoryPool(PointReadMemory), Receipts: NewMemoryPool(ReceiptMemory),
		Pages: NewMemoryPool(PageMemory), SharedPageQuota: NewMemoryPool(SharedPageMemory),
		Imports: NewMemoryPool(ImportMemory), WaitingImports: NewMemoryPool(WaitingImportMemory),
		ForwardedPages: NewMemoryPool(ForwardedPageMemory),
	}
}

// MemoryPool is one part of a MemoryBudget.
type MemoryPool struct {
	limit Limit
	free  *semaphore.Weighted

	mutex sync.Mutex
	// unsent holds each *Reservation that waits for its client, oldest first.
	unsent list.List
}

// NewMemoryPool returns a pool of limit.Max free bytes.
func NewMemoryPool(limit Limit) *MemoryPool {
	return &MemoryPool{limit: limit, free: semaphore.NewWeighted(int64(limit.Max))}
}

// GetLimit returns the size of the pool in bytes.
func (p *MemoryPool) GetLimit() int { return p.limit.Max }

// CountUnsent returns the number of reservations that wait for their clients.
func (p *MemoryPool) CountUnsent() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.unsent.Len()
}

// HasWaiter reports whether a call of Reserve is waiting.
func (p *MemoryPool) HasWaiter() bool { return !p.free.TryAcquire(0) }

// Recipient is a client's connection, whose end releases its unsent reservations.
type Recipient interface {
	io.Closer
	// AddUnsent returns false if the connection has ended.
	AddUnsent(*Reservation) bool
	RemoveUnsent(*Reservation)
}

// Reservation is memory of a pool. One goroutine owns it until BeginSending; Release is safe for concurrent use.
type Reservation struct {
	pool      *MemoryPool
	byteCount int

	recipient Recipient
	sendTime  time.Time
	element   *list.Element
}

// NewReservation returns an empty reservation.
func (p *MemoryPool) NewReservation() *Reservation { return &Reservation{pool: p} }

// GetPool returns the pool of r.
func (r *Reservation) GetPool() *MemoryPool { return r.pool }

// GetBytes returns the size of r.
func (r *Reservation) GetBytes() int { return r.byteCount }

// TryReserve does not wait. A size above the pool's limit takes the whole pool.
func (p *MemoryPool) TryReserve(byteCount int) (*Reservation, error) {
	reserved := p.NewReservation()
	return reserved, reserved.Resize(byteCount)
}

// Reserve is TryReserve with a wait, in order of arrival, of at most ReservationTimeout.
func (p *MemoryPool) Reserve(ctx context.Context, byteCount int) (*Reservation, error) {
	reserved, refusal := p.TryReserve(byteCount)
	if refusal == nil {
		return reserved, nil
	}
	ctx, cancel := context.WithTimeout(ctx, ReservationTimeout)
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
func (p *MemoryPool) evictUnread(byteCount int) {
	var evicted []Recipient
	p.mutex.Lock()
	for element := p.unsent.Front(); element != nil && byteCount > 0; element = element.Next() {
		oldest := element.Value.(*Reservation)
		if time.Since(oldest.sendTime) < unreadTimeout {
			break
		}
		evicted = append(evicted, oldest.recipient)
		byteCount -= oldest.byteCount
	}
	p.mutex.Unlock()
	for _, recipient := range evicted {
		_ = recipient.Close() // Its reader reports the end.
	}
}

// Resize changes the size, or returns an OverloadError.
func (r *Reservation) Resize(byteCount int) error {
	pool := r.pool
	growth := min(byteCount, pool.limit.Max) - r.byteCount
	if growth < 0 {
		pool.free.Release(int64(-growth))
	} else if growth > 0 && !pool.free.TryAcquire(int64(growth)) {
		pool.evictUnread(growth)
		if !pool.free.TryAcquire(int64(growth)) {
			return OverloadError{Limit: pool.limit}
		}
	}
	r.byteCount += growth
	return nil
}

// BeginSending reports that the memory now waits for the client of recipient, whose end releases it.
func (r *Reservation) BeginSending(recipient Recipient) {
	r.pool.mutex.Lock()
	r.recipient, r.sendTime = recipient, time.Now()
	r.element = r.pool.unsent.PushBack(r)
	r.pool.mutex.Unlock()
	if !recipient.AddUnsent(r) {
		r.Release()
	}
}

// Release returns the memory. It does nothing if r is nil or was released before.
func (r *Reservation) Release() {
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
	if r.recipient != nil {
		r.recipient.RemoveUnsent(r)
	}
}
