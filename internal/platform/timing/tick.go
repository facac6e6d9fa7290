package timing

import (
	"context"
	"sync/atomic"
	"time"
)

// tickOrigin differs between processes, so that the nodes of one machine do not all wake together.
var tickOrigin = time.Now()

var minTickInterval atomic.Int64

// SetMinTickInterval replaces each shorter interval of WaitForTick in the process, except 0.
func SetMinTickInterval(interval time.Duration) { minTickInterval.Store(int64(interval)) }

// WaitForTick is Sleep until the next multiple of interval since the start of the process. The periodic tasks of an
// idle node thus share their wake-ups, which cost more than their work. An interval of 0 does not wait.
func WaitForTick(ctx context.Context, interval time.Duration) bool {
	if interval > 0 {
		interval = max(interval, time.Duration(minTickInterval.Load()))
		interval -= (time.Since(tickOrigin)%interval + interval) % interval // A test's clock can precede tickOrigin.
	}
	return Sleep(ctx, interval)
}
