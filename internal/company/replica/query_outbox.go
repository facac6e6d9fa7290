package replica

import "github.com/nerova-freight/ledger/contract"

// ListOutboxBodies returns the transaction lists of the company's batches whose slots are not marked yet, unless they
// exceed maxBytes. The caller must not modify them.
func (q *Query) ListOutboxBodies(maxBytes int) (bodies [][]byte, isListed bool) {
	defer q.unlockLane()
	if !q.lockLane(contract.Private) || q.replica.outbox.byteCount > maxBytes {
		return nil, false
	}
	for batch := range q.replica.outbox.visitBatches {
		bodies = append(bodies, batch.Body)
	}
	return bodies, true
}
