// Package timing provides delays, estimates of durations and dated ids.
package timing

import (
	"context"
	"time"
)

// Sleep returns true after duration, or false as soon as ctx ends.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration <= 0 {
		// In a synctest bubble, concurrent timers that are already due can crash the race detector of Go 1.26.
		return ctx.Err() == nil
	}
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
