package replica

import "github.com/nerova-freight/ledger/internal/agent/agentlog"

// HasAbandonedEntries reports whether the company knows that an offline recovery has replaced shared entries it holds.
func (q *Query) HasAbandonedEntries() bool {
	q.replica.stateMutex.RLock()
	defer q.replica.stateMutex.RUnlock()
	return agentlog.GetAbandonedIndex(q.replica.agent.ListWrites()) != 0
}
