package replica

import "time"

// WaitForSharedSize waits until the node has applied size shared entries, and reports whether it has. Neither deadline
// nor the end of the query's context fails the query. A query of a View sees no later entry, so it does not wait.
func (q *Query) WaitForSharedSize(size uint64, deadline time.Time) bool {
	if q.view != nil || q.err != nil {
		return false
	}
	q.unlockLane()
	q.waitUntil(time.After(time.Until(deadline)), func(progress *Progress) bool { return progress.Applied.Size >= size })
	isReached := q.err == nil
	q.err = nil // The next read reports a failure or a pause again.
	return isReached
}
