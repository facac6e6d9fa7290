package replica

import (
	"time"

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

// TryReserveMemory raises what the query holds until it ends to byteCount, and reports whether there was room. A query
// that holds all of QueryMemoryBytes may go on.
func (q *Query) TryReserveMemory(byteCount int) bool {
	growth := max(0, min(int64(byteCount), QueryMemoryBytes)-q.reservedBytes)
	if growth > 0 && !q.replica.queryMemory.TryAcquire(growth) {
		return false
	}
	q.reservedBytes += growth
	return true
}

func (q *Query) releaseMemory() {
	if q.reservedBytes > 0 {
		q.replica.queryMemory.Release(q.reservedBytes)
	}
}
