package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"
)

// reservation is a caller's wait for room in a lane. A lane grants them in order, so that a stream of small operations
// cannot starve a large one.
type reservation struct {
	byteCount int
	// granted is closed once byteCount is charged to the lane.
	granted chan struct{}
}

// reserveLocked charges byteCount to a lane. If the lane is full it waits, without the mutex, unless canWait is false.
// The wait ends with ctx, or at deadline unless that is zero.
func (c *Client) reserveLocked(
	ctx context.Context, deadline time.Time, kind laneKind, byteCount int, canWait bool,
) error {
	budget := &c.lanes[kind]
	switch {
	case c.isClosed:
		return ErrClosed
	case len(budget.reservations) == 0 && c.canChargeLocked(budget, byteCount):
		budget.pendingBytes += byteCount
		return nil
	case !canWait:
		return ErrQueueFull
	}
	if !deadline.IsZero() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline)
		defer cancel()
	}
	waiting := &reservation{byteCount: byteCount, granted: make(chan struct{})}
	budget.reservations = append(budget.reservations, waiting)
	c.mutex.Unlock()
	select {
	case <-waiting.granted:
	case <-ctx.Done():
	case <-c.lifetime.Done():
	}
	c.mutex.Lock()
	if c.isClosed {
		return ErrClosed
	}
	select {
	case <-waiting.granted:
		return nil
	default:
	}
	index := slices.Index(budget.reservations, waiting)
	budget.reservations = slices.Delete(budget.reservations, index, index+1)
	c.grantReservationsLocked(budget)
	return errors.Join(ErrQueueFull, ctx.Err())
}

func (c *Client) canChargeLocked(budget *lane, byteCount int) bool {
	return !c.isPaused && budget.hasRoom(byteCount, c.options.MaxPendingBytes)
}

func (l *lane) hasRoom(byteCount, limitBytes int) bool {
	limitBytes = cmp.Or(l.window.limitBytes, limitBytes)
	return l.pendingBytes == 0 || len(l.refusedCalls) == 0 && l.pendingBytes+byteCount <= limitBytes
}

// grantReservationsLocked follows each event that can make room in budget.
func (c *Client) grantReservationsLocked(budget *lane) {
	for len(budget.reservations) > 0 && c.canChargeLocked(budget, budget.reservations[0].byteCount) {
		budget.pendingBytes += budget.reservations[0].byteCount
		close(budget.reservations[0].granted)
		budget.reservations = budget.reservations[1:]
	}
}
