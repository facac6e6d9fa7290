package preparation

import (
	"context"
	"runtime"
	"time"

	"github.com/nerova-freight/ledger/internal/company/admission"
)

const (
	// A deferred request keeps its slot idle for deferredIdleFactor times its work, which counts up to minIdleTime. The
	// log and the shared lane need several times that work, and would otherwise saturate a small node after an outage
	// (journal/overload.md).
	deferredIdleFactor = 3
	// minIdleTime exceeds the resolution of the runtime's timers.
	minIdleTime = 2 * time.Millisecond
)

// slot is held by a background preparation while it runs. One confirmation makes all deferred requests runnable.
type slot struct {
	queue   admission.ProcessorQueue
	release func()
}

func (p *Preparer) acquireSlot() *slot {
	acquired := &slot{queue: p.Queue}
	acquired.Lock()
	return acquired
}

// Lock acquires a released slot again.
func (s *slot) Lock() {
	s.release, _ = s.queue.AcquireSlot(context.Background()) // It fails only when the context ends.
}

// Unlock releases the slot.
func (s *slot) Unlock() {
	// The next holder would inherit this goroutine's time slice, ahead of the processor's other goroutines.
	runtime.Gosched()
	s.release()
}

// paceDeferredRequest is called with the slot of a deferred request that has taken workTime.
func (p *Preparer) paceDeferredRequest(workTime time.Duration) {
	if p.owedIdleTime.Add(int64(deferredIdleFactor*min(workTime, minIdleTime))) >= int64(minIdleTime) {
		time.Sleep(time.Duration(p.owedIdleTime.Swap(0)))
	}
}
