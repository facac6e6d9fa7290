package replica

import "github.com/nerova-freight/ledger/contract"

// PrefetchEntries reads up to limitBytes of the entries at ascending indexes in parallel, so that GetEntry finds
// them in memory. It leaves any error to GetEntry.
func (q *Query) PrefetchEntries(scope contract.Scope, indexes []uint64, limitBytes int) {
	q.unlockLane()
	source := q.replica.storage.Shared
	if scope == contract.Private {
		source = q.replica.storage.Private
	}
	source.Prefetch(q.ctx, indexes, limitBytes)
}
