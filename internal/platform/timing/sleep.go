// Package timing provides delays and estimates of durations.
package timing

import (
	"context"
	"time"
)

// Sleep returns true after duration, or false as soon as ctx ends.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
