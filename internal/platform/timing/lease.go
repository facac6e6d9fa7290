package timing

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// AcquireLease waits for one of slots, which is held until release is called or duration has passed.
func AcquireLease(ctx context.Context, slots *semaphore.Weighted, duration time.Duration) (release func(), err error) {
	if err := slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	releaseSlot := sync.OnceFunc(func() { slots.Release(1) })
	lease := time.AfterFunc(duration, releaseSlot)
	return func() {
		lease.Stop()
		releaseSlot()
	}, nil
}
