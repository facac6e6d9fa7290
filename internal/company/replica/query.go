package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/storage"
)

const markerTimeout = 2 * time.Second

// ErrMarkerTimeout is returned by a query that has read the effects of a slot whose marker does not commit.
var ErrMarkerTimeout = errors.New("the company has not committed the marker of the latest shared entries")

// Query reads a replica while both lanes go on. Each read and each scan of private state sees the log lane
// between two entries, and one of shared state sees the shared lane between two blocks. A later read never
// sees an earlier state. Returned data belongs to the caller.
//
// A read of shared state first waits until the shared lane has executed every woven block. If it then sees
// the effect of an unmarked slot, it waits for that slot's marker, so a query shows only what has a position in
// the company ledger. A read of private data never waits for the shared lane.
type Query struct {
	replica *Replica
	ctx     context.Context
	// view is nil unless the query reads a View.
	view *View
	err  error
	// hasWaited reports that the query has waited for the shared lane.
	hasWaited bool
	// lockedScope is the lane whose read lock the query holds, or 0. It never holds both.
	lockedScope contract.Scope
	// isGrouping is set during GroupReads.
	isGrouping bool
	reserved   queryReservation
	// waitLocker is the argument of ReleaseDuringWaits, or nil.
	waitLocker sync.Locker
}

// Query calls read, and returns the first error of its state reads, or else its own. read must not wait
// for a client or call Query, since it delays Reload. Query is safe for concurrent use.
func (r *Replica) Query(ctx context.Context, read func(*Query) error) error {
	return r.UseStorage(func(*storage.Storage) error { return (&Query{replica: r, ctx: ctx}).run(read) })
}

func (q *Query) run(read func(*Query) error) error {
	defer q.releaseMemory()
	err := read(q)
	return cmp.Or(q.err, err)
}

// Err returns the first error of the query's state reads, after which each finds nothing.
func (q *Query) Err() error { return q.err }

// recordFailure makes the query fail with ErrFailed, unless err is nil.
func (q *Query) recordFailure(err error) {
	if err != nil && q.err == nil {
		q.err = fmt.Errorf("%w: %w", ErrFailed, err)
	}
}

func (q *Query) getPublication() *publication {
	if q.view != nil {
		return q.view.published
	}
	published := q.replica.published.Load()
	q.recordFailure(published.err)
	return published
}

// GetProgress returns a progress that covers every earlier read of the query.
func (q *Query) GetProgress() Progress { return q.getPublication().Progress }

// waitForExecution waits until the shared lane has executed every woven block.
func (q *Query) waitForExecution() {
	slot := q.getPublication().WovenSlot
	// The end of an epoch can drop woven blocks.
	q.waitUntil(nil, func(progress *Progress) bool { return progress.Executed.Slot >= min(slot, progress.WovenSlot) })
}

// WaitForWovenSlots waits until the progress covers every block in the company log. A linearizable read of the
// shared chain starts with it, because a company signs a slot's checkpoint before its marker is committed.
func (q *Query) WaitForWovenSlots() error {
	q.unlockLane()
	q.waitForExecution()
	q.waitForMarker(q.getPublication().Executed.Slot)
	return q.err
}

// waitForMarker waits until slot is marked and verified, for at most markerTimeout. The marker alone shows only that
// the leader's code agrees with the consortium's.
func (q *Query) waitForMarker(slot uint64) {
	isReached := func(progress *Progress) bool { return min(progress.Applied.Slot, progress.Verified.Slot) >= slot }
	if !isReached(&q.getPublication().Progress) {
		q.unlockLane()
		q.waitUntil(time.After(markerTimeout), isReached)
	}
}

// waitUntil fails the query if the shared lane is paused, or timeout fires before isReached is true.
func (q *Query) waitUntil(timeout <-chan time.Time, isReached func(*Progress) bool) {
	isReleased := false
	for q.err == nil {
		published := q.replica.published.Load()
		q.recordFailure(published.err)
		q.err = cmp.Or(q.err, published.SharedPause)
		if q.err != nil || isReached(&published.Progress) {
			break
		}
		if q.waitLocker != nil && !isReleased {
			isReleased = true
			q.waitLocker.Unlock()
		}
		select {
		case <-published.sharedLaneChange.Done():
		case <-timeout:
			q.err = ErrMarkerTimeout
		case <-q.ctx.Done():
			q.err = q.ctx.Err()
		}
	}
	if isReleased {
		q.waitLocker.Lock()
	}
}

// ReleaseDuringWaits makes the query release held while it waits for the execution or the marker of a slot.
func (q *Query) ReleaseDuringWaits(held sync.Locker) { q.waitLocker = held }

// lockLane takes the read lock of the lane of scope, and reports whether its state may be read.
func (q *Query) lockLane(scope contract.Scope) bool {
	if q.lockedScope != scope {
		q.unlockLane()
		if scope == contract.Private {
			q.replica.stateMutex.RLock()
		} else if !q.lockSharedLane() {
			return false
		}
		q.lockedScope = scope
	}
	if published := q.getPublication(); scope == contract.Shared {
		q.err = cmp.Or(q.err, published.SharedPause)
	}
	return q.err == nil
}

// lockSharedLane gives up when the lane pauses, since a hung contract keeps its write lock.
func (q *Query) lockSharedLane() (isLocked bool) {
	lane := q.replica.shared.lane
	if !q.hasWaited {
		q.hasWaited = true
		q.waitForExecution()
	}
	for isLocked = lane.TryRLock(); !isLocked; {
		published := q.getPublication()
		q.err = cmp.Or(q.err, published.SharedPause, q.ctx.Err())
		if q.err != nil {
			return false
		}
		ctx, cancel := context.WithCancel(q.ctx)
		stop := context.AfterFunc(published.sharedLaneRun, cancel)
		isLocked = lane.RLock(ctx) == nil
		stop()
		cancel()
	}
	return true
}

func (q *Query) unlockLane() {
	switch q.lockedScope {
	case contract.Private:
		q.replica.stateMutex.RUnlock()
	case contract.Shared:
		q.replica.shared.lane.RUnlock()
	}
	q.lockedScope = 0
}

// finishRead releases the read lock, unless the read is part of a group.
func (q *Query) finishRead() {
	if !q.isGrouping {
		q.unlockLane()
	}
}

// GroupReads runs read, whose consecutive reads of one lane's cached rows share one lock. A busy lane admits
// readers once for each entry or task, so n separate reads can wait n times, and a group waits once. The lane
// waits for read, which must be brief.
func (q *Query) GroupReads(read func()) {
	wasGrouping := q.isGrouping
	q.isGrouping = true
	defer func() {
		q.isGrouping = wasGrouping
		q.finishRead()
	}()
	read()
}
