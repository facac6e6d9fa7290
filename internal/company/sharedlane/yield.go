package sharedlane

import (
	"time"

	"github.com/nerova-freight/ledger/internal/platform/tuning"
)

const (
	// yieldTransactionCount transactions take about a tenth of a millisecond.
	yieldTransactionCount = 32
	// maxYieldRatio limits the time that a block gives away to that multiple of its own, since handoffs wait for it.
	maxYieldRatio = 2
)

// yielder lets private writes run during a long block, where they share a processor with it. Both schedulers would
// otherwise make them wait for milliseconds. On an idle processor, it costs no time. See journal/isolation.md.
type yielder struct {
	transactionCount int
	// startTime is that of the block's first yield, and yieldedTime the duration of all of them.
	startTime   time.Time
	yieldedTime time.Duration
}

func (y *yielder) countTransaction() {
	y.transactionCount++
	if y.transactionCount%yieldTransactionCount != 0 {
		return
	}
	now := time.Now()
	if y.startTime.IsZero() {
		y.startTime = now
	}
	if y.yieldedTime <= maxYieldRatio*(now.Sub(y.startTime)-y.yieldedTime) {
		tuning.YieldThread()
		y.yieldedTime += time.Since(now)
	}
}
