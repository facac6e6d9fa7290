package replica

import "github.com/nerova-freight/ledger/contract"

// TryFindRequest is FindRequest, but finds nothing while a log entry is being applied.
func (q *Query) TryFindRequest(key RequestKey) (request RequestState, found bool) {
	q.unlockLane()
	if !q.replica.stateMutex.TryRLock() {
		return RequestState{}, false
	}
	q.lockedScope = contract.Private
	return q.FindRequest(key)
}
