package agent

import (
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

// A batch uses its origin's quota for the time of its cost or of its bytes, whichever is longer. That is charged when
// it is ordered, and delays the origin's later batches.
//
// It also has a fetch delay before it is ordered, which follows from its bytes. A faulty origin can leave
// out f honest members whose votes are needed, and they fetch the batch meanwhile, instead of while a slot waits.
//
// The proposer, a voter and a timer apply both, each more or less generously, so that a voter admits what an honest
// proposer orders, and expects nothing that it holds back:
//
//	           the fetch delay starts at   and is shortened by    the quota may run ahead by
//	voter      n - 3f holders              2 x fetchDelayBurst    3 x costQuotaBurst
//	proposer   n - 2f holders              fetchDelayBurst        costQuotaBurst
//	timer      n - f holders               0                      0
//
// Each row needs f more holders than the one above it, because f members may acknowledge to some companies only.
const (
	fetchDelayBurst      = 200 * time.Millisecond
	voterFetchDelayBurst = 2 * fetchDelayBurst
	costQuotaBurst       = time.Second
	voterCostQuotaBurst  = 3 * costQuotaBurst
	maxAccrualTime       = 365 * 24 * time.Hour

	// batchHeaderBytes is at least the size of an encoded batch without its body and request list.
	batchHeaderBytes = ledger.MaxBatchHeaderBytes
	// minBatchQuotaTime covers the signature check that each batch costs every agent.
	minBatchQuotaTime = 200 * time.Microsecond
	// Under rule version 1, a batch counts as one transaction for each
	// quotaBytesPerTransaction, if that is more than it holds.
	quotaBytesPerTransaction = 128
)

// batchCost is what a batch takes from its origin's quotas, each as the time in which that much accrues.
type batchCost struct {
	ordinaryTime, controlTime time.Duration
	// byteTime is the time of its bytes alone.
	byteTime time.Duration
	// weight is the cost of executing and storing the batch, in units of one handoff.
	weight int64
}

func computeBatchCost(config *consortium.Config, model contract.CostModel, origin int, batch *ledger.Batch) batchCost {
	member, cost := &config.Members[origin], model.ComputeCost(batch.Body)
	result := batchCost{
		byteTime: getAccrualTime(int64(batch.GetAttachedBytes()), getByteQuota(config, origin)),
		weight:   1 + (cost.Ordinary+cost.Control)/consortium.StandardCost,
	}
	if config.HasRuleVersion(consortium.RuleVersion2) {
		result.ordinaryTime = getAccrualTime(cost.Ordinary, config.GetCostQuota(member))
		result.controlTime = getAccrualTime(cost.Control, consortium.ControlCostQuota)
	} else {
		transactionCount := max(1, batch.TransactionCount, len(batch.Body)/quotaBytesPerTransaction)
		result.ordinaryTime = getAccrualTime(int64(transactionCount), int64(config.GetQuota(member)))
	}
	for index := range batch.Attachments {
		attached := computeAttachmentCost(config, model, origin, &batch.Attachments[index])
		result.ordinaryTime, result.weight = result.ordinaryTime+attached.ordinaryTime, result.weight+attached.weight
	}
	if batch.GetSequence() == ledger.ControlSequence {
		// Whatever a faulty origin puts there, it gains no second ordinary quota.
		result.controlTime = max(getAccrualTime(computeAttachedCost(model, batch), consortium.ControlCostQuota),
			result.ordinaryTime, minBatchQuotaTime)
		result.ordinaryTime = 0
	} else if result.controlTime == 0 {
		result.ordinaryTime = max(result.ordinaryTime, minBatchQuotaTime)
	}
	if config.HasRuleVersion(consortium.RuleVersion2) {
		result.includeBytes()
	}
	return result
}

// computeAttachedCost returns the cost of batch with its attachments.
func computeAttachedCost(model contract.CostModel, batch *ledger.Batch) int64 {
	total := computeTotalCost(model, batch)
	for index := range batch.Attachments {
		total += computeTotalCost(model, &batch.Attachments[index])
	}
	return total
}

// includeBytes raises the time of each quota that the batch uses to that of its bytes.
func (c *batchCost) includeBytes() {
	for _, quotaTime := range []*time.Duration{&c.ordinaryTime, &c.controlTime} {
		if *quotaTime > 0 {
			*quotaTime = max(*quotaTime, c.byteTime)
		}
	}
}

// getByteQuota returns the bytes per second that the origin may have ordered.
func getByteQuota(config *consortium.Config, origin int) int64 {
	if config.HasRuleVersion(consortium.RuleVersion2) {
		return config.GetByteQuota(&config.Members[origin])
	}
	return int64(config.GetQuota(&config.Members[origin])) * quotaBytesPerTransaction
}

func getAccrualTime(amount, ratePerSecond int64) time.Duration {
	return time.Duration(min(float64(amount)/float64(ratePerSecond)*float64(time.Second), float64(maxAccrualTime)))
}

// quotaMeter holds the times at which an origin's quotas have covered a sequence of its batches.
type quotaMeter struct {
	ordinaryAt, controlAt time.Duration
	// fetchedAt holds the end of the fetch delays, for each availability at which they can start.
	fetchedAt [availabilityCount]time.Duration
}

// getPaidTime returns when the quotas that batch uses have covered the earlier batches.
func (m *quotaMeter) getPaidTime(batch *pooledBatch) time.Duration {
	var paidAt time.Duration
	if batch.cost.ordinaryTime > 0 {
		paidAt = m.ordinaryAt
	}
	if batch.cost.controlTime > 0 {
		paidAt = max(paidAt, m.controlAt)
	}
	return paidAt
}

// getFetchedTime returns when the fetch delay of batch ends. It starts when batch reached level, or at latestStart if
// that is earlier. A single batch comes over one link, which may carry just one byte quota, and half of that time
// passes before an honest holder is asked. That half does not delay later batches, so it lowers no rate.
func (m *quotaMeter) getFetchedTime(batch *pooledBatch, level availability, latestStart time.Duration) time.Duration {
	startAt := min(batch.reachedAt[level], latestStart)
	return max(m.fetchedAt[level], startAt+batch.cost.byteTime/2) + batch.cost.byteTime
}

// charge adds a batch that is ordered now. Its cost accrues from costStart, so the time for which a proposer made it
// wait is not charged to its origin.
func (m *quotaMeter) charge(now, costStart time.Duration, batch *pooledBatch) {
	chargeCost := func(paidAt *time.Duration, cost time.Duration) {
		if cost > 0 {
			*paidAt = min(max(*paidAt, costStart), now+voterCostQuotaBurst) + cost
		}
	}
	chargeCost(&m.ordinaryAt, batch.cost.ordinaryTime)
	chargeCost(&m.controlAt, batch.cost.controlTime)
	for level := range availabilityCount {
		startAt := max(m.fetchedAt[level], min(batch.reachedAt[level], now))
		m.fetchedAt[level] = min(startAt+batch.cost.byteTime, now+voterFetchDelayBurst)
	}
}

// limitTo forgives the debt that other does not have.
func (m *quotaMeter) limitTo(other *quotaMeter) {
	m.ordinaryAt, m.controlAt = min(m.ordinaryAt, other.ordinaryAt), min(m.controlAt, other.controlAt)
}
