package preparation

import (
	"runtime"
	"sync"
	"time"
)

const (
	// processorsPerSlot leaves three quarters of the processors to the company log and the private writes.
	processorsPerSlot = 4
	// maxSlotDuration releases the slot of a preparation that waits, as for a certificate or the archive, so that it
	// delays no request for another container. An ordinary one takes under a tenth of it.
	maxSlotDuration = 5 * time.Millisecond
)

// concurrencyLimit bounds the background preparations that run at once. One confirmation makes all deferred requests
// runnable, and the Go scheduler has no priorities, so each step of a private write would wait behind all of them. The
// zero value is ready.
type concurrencyLimit struct {
	once  sync.Once
	slots chan struct{}
}

// slot is one holder's share of a concurrencyLimit. It expires after maxSlotDuration.
type slot struct {
	slots       chan struct{}
	expiryTimer *time.Timer
}

// acquireSlot waits for a slot, in the order of the calls.
func (l *concurrencyLimit) acquireSlot() *slot {
	l.once.Do(func() { l.slots = make(chan struct{}, getSlotCount()) })
	acquired := &slot{slots: l.slots}
	acquired.Lock()
	return acquired
}

func getSlotCount() int { return max(1, runtime.GOMAXPROCS(0)/processorsPerSlot) }

// Lock acquires a released slot again.
func (s *slot) Lock() {
	s.slots <- struct{}{}
	s.expiryTimer = time.AfterFunc(maxSlotDuration, func() { <-s.slots })
}

// Unlock releases the slot, unless it has expired.
func (s *slot) Unlock() {
	// The next holder would inherit this goroutine's time slice, ahead of the processor's other goroutines.
	runtime.Gosched()
	if s.expiryTimer.Stop() {
		<-s.slots
	}
}
