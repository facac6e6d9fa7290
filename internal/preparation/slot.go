package preparation

import (
	"context"
	"runtime"

	"github.com/nerova-freight/ledger/internal/company/admission"
)

// slot is held by a background preparation while it runs.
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
