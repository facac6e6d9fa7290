package replica

import "github.com/nerova-freight/ledger/internal/agent/agentlog"

// GetAbandonedIndex returns the first of the company's shared entries that it knows an offline recovery to have
// replaced, or 0.
func (q *Query) GetAbandonedIndex() uint64 {
	q.replica.stateMutex.RLock()
	defer q.replica.stateMutex.RUnlock()
	return agentlog.GetAbandonedIndex(q.replica.agent.ListWrites())
}
