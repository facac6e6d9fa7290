package replica

import (
	"cmp"

	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/ledger"
)

// GetSecret returns the company secret, from which proofs take their salts.
func (q *Query) GetSecret() *ledger.Secret { return q.replica.options.Secret }

// ScanContractState visits every row that executing the chains writes, the
// contracts' and their rate limits', in key order, as they are at the returned
// progress. Keys and values are valid only during a visit.
func (q *Query) ScanContractState(visit func(key, value []byte)) (Progress, error) {
	r := q.replica
	r.stateMutex.RLock()
	progress, err := r.getProgress(), r.err
	rows := r.storage.State.NewIterator([]byte{execution.RateLimitKeyPrefix}, []byte{execution.SharedKeyPrefix + 1})
	r.stateMutex.RUnlock()
	for rows.Next() && q.ctx.Err() == nil {
		switch rows.Key()[0] {
		case execution.RateLimitKeyPrefix, execution.PrivateKeyPrefix, execution.SharedKeyPrefix:
			visit(rows.Key(), rows.Value())
		}
	}
	return progress, cmp.Or(rows.Close(), err, q.ctx.Err())
}
