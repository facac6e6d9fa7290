package server

import (
	"context"
	"sync/atomic"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// sharedMemoryBytes limits the sum of the open calls and the pools of pages, receipts and imports.
	sharedMemoryBytes = 568 << 20
	// minCallMemoryBytes of it are closed to those pools, so that a stall there refuses no other call.
	minCallMemoryBytes = 64 << 20
)

// sharedMemory counts the used part of sharedMemoryBytes. A nil *sharedMemory has no limit.
type sharedMemory struct{ usedBytes atomic.Int64 }

// tryAcquire fails unless headroomBytes remain free afterwards.
func (m *sharedMemory) tryAcquire(byteCount, headroomBytes int) bool {
	for m != nil {
		usedBytes := m.usedBytes.Load()
		if usedBytes+int64(byteCount+headroomBytes) > sharedMemoryBytes {
			return false
		}
		if m.usedBytes.CompareAndSwap(usedBytes, usedBytes+int64(byteCount)) {
			break
		}
	}
	return true
}

// acquire waits for the memory of a pool, and returns false if ctx ends first. It polls, because in a queue a large
// reservation would delay those of the other pools.
func (m *sharedMemory) acquire(ctx context.Context, byteCount int) bool {
	for !m.tryAcquire(byteCount, minCallMemoryBytes) {
		if !timing.Sleep(ctx, evictionInterval) {
			return false
		}
	}
	return true
}

func (m *sharedMemory) release(byteCount int) {
	if m != nil {
		m.usedBytes.Add(-int64(byteCount))
	}
}
