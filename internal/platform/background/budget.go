// Package background gives the work that no client waits for one budget of processor and disk time, which yields to
// commits. The Go scheduler and the disk have no priorities, so such work pauses between short steps instead
// (journal/background-budget.md).
//
// A share is busy time for each unit of elapsed time: 0.25 is a quarter of one processor.
package background

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// MinShare is for work without a deadline, and the least that all work together gets.
	MinShare = 1.0 / 32
	// minPause amortizes the wake-up that follows a pause.
	minPause = time.Millisecond
	// maxDebt bounds what work above the budget, at its own minShare, takes from later work.
	maxDebt = 100 * time.Millisecond
	// timePerMiB is the charge for reading or writing a file in sequence.
	timePerMiB = 2 * time.Millisecond
)

// Budget is shared by all background work of a node. A nil Budget has no limit. It is safe for concurrent use.
type Budget struct {
	mutex      sync.Mutex
	controller controller
	// paidTime is when the share has covered the work so far.
	paidTime   time.Time
	statistics Statistics
}

// Statistics describes a Budget. The durations are totals.
type Statistics struct {
	Share               float64
	WorkTime, PauseTime time.Duration
}

// NewBudget returns a Budget of at most half of processorCount.
func NewBudget(processorCount int) *Budget {
	return &Budget{controller: newController(float64(processorCount) / 2)}
}

// RecordCommit takes the time that the node needed to make an entry of the company log durable.
func (b *Budget) RecordCommit(duration time.Duration) {
	if b != nil {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.controller.recordCommit(time.Now(), duration)
	}
}

// GetStatistics returns the present share and the totals.
func (b *Budget) GetStatistics() Statistics {
	if b == nil {
		return Statistics{}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.statistics.Share = b.controller.getShare(time.Now())
	return b.statistics
}

// Spend charges work, and pauses until the budget has covered it or ctx has ended. The caller gets minShare whatever
// the budget is, so work that must keep up raises minShare as it falls behind. The caller must hold no lock.
func (b *Budget) Spend(ctx context.Context, work time.Duration, minShare float64) error {
	if pause := b.reservePause(work, minShare); pause > 0 {
		timing.Sleep(ctx, pause)
	} else {
		runtime.Gosched()
	}
	return ctx.Err()
}

// SpendBytes is Spend for a transfer or check of files, whose elapsed time would include waits for the network.
func (b *Budget) SpendBytes(ctx context.Context, byteCount int, minShare float64) error {
	return b.Spend(ctx, time.Duration(byteCount)*timePerMiB>>20, minShare)
}

func (b *Budget) reservePause(work time.Duration, minShare float64) time.Duration {
	if b == nil {
		return 0
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	b.controller.recordWork(now)
	debt := min(max(b.paidTime.Sub(now), -work)+time.Duration(float64(work)/b.controller.getShare(now)), maxDebt)
	b.paidTime = now.Add(debt)
	b.statistics.WorkTime += work
	if debt < minPause {
		return 0
	}
	pause := max(0, min(debt, time.Duration(float64(work)*(1/max(minShare, MinShare)-1))))
	b.statistics.PauseTime += pause
	return pause
}
