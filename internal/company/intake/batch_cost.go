package intake

import "github.com/nerova-freight/ledger/internal/company/replica"

// CostLimits prices the shared requests of a consortium with participants.
type CostLimits struct {
	// ComputeCost returns the cost of concatenated shared records. It is nil if there are no participants.
	ComputeCost func(records []byte) int64
	// MaxEntryCost, unless 0, limits one entry, whose batch a relay must accept. One request may exceed it.
	MaxEntryCost int64
}

func (l CostLimits) computeCost(records []byte) int64 {
	if l.ComputeCost == nil {
		return 0
	}
	return l.ComputeCost(records)
}

func (c *Core) getCostLimits() CostLimits {
	if c.GetCostLimits == nil {
		return CostLimits{}
	}
	return c.GetCostLimits()
}

// addSharedRecords is queue.addWithinLimit. It queues each request alone if together they would not fit in an entry.
func (c *Core) addSharedRecords(target *queue, messageID uint64, records []byte) bool {
	if limits := c.getCostLimits(); limits.MaxEntryCost == 0 || limits.computeCost(records) <= limits.MaxEntryCost {
		return target.addWithinLimit(messageID, records)
	}
	for record := range replica.VisitSharedRecords(records) {
		if !target.addWithinLimit(messageID, record) {
			return false
		}
	}
	return true
}

// takeBatchRecords moves the requests of entry from source to taken.
func (c *Core) takeBatchRecords(source *queue, taken [][]byte, entry *proposedEntry) [][]byte {
	limits, byteCount := c.getCostLimits(), 0
	for index, records := range source.records {
		cost := limits.computeCost(records)
		if index > 0 && (byteCount+len(records) > maxClassBytes ||
			limits.MaxEntryCost > 0 && entry.batchCost+cost > limits.MaxEntryCost) {
			break
		}
		byteCount, entry.batchCost = byteCount+len(records), entry.batchCost+cost
	}
	return source.take(taken, byteCount)
}

// GetProposedCost returns the cost of the shared requests that are proposed and not yet applied, or 0 if there are no
// participants.
func (c *Core) GetProposedCost() int64 {
	cost := c.applyingCost
	for _, entry := range c.inFlight {
		cost += entry.batchCost
	}
	return cost
}
