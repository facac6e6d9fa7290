package admission

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// admissionWindow is how long an admitted call counts as debt that the log has not reported yet.
	admissionWindow = 250 * time.Millisecond
	// maxOrderedDebt is the highest debt at which a proposer orders a batch.
	maxOrderedDebt = time.Second
)

// AgentQuotaFunc returns QuotaDebt and IsByteQuotaBinding of this node's agent, if it has one in epoch.
type AgentQuotaFunc func(epoch uint64) (debt time.Duration, isByteQuotaBinding bool)

// Quota estimates how far the company is ahead of its quotas. It is safe for concurrent use.
type Quota struct {
	model         contract.CostModel
	getAgentQuota AgentQuotaFunc

	mutex sync.Mutex
	// paidTime is when the quota has covered the batches in the company log.
	paidTime time.Time
	// unordered holds the batches in the outbox, and unorderedDebt the sum of their debts.
	unordered     []batchDebt
	unorderedDebt time.Duration
	// admittedDebt is that of this node's calls since windowStart.
	admittedDebt time.Duration
	windowStart  time.Time
	// restoredPaidTime is the paidTime from before a restart. It holds in restoredEpoch only.
	restoredPaidTime time.Time
	restoredEpoch    uint64
}

type batchDebt struct {
	number uint64
	debt   time.Duration
}

// NewQuota returns a Quota without debt. getAgentQuota may be nil.
func NewQuota(contracts execution.Registry, getAgentQuota AgentQuotaFunc) *Quota {
	return &Quota{model: contract.NewCostModel(slices.Collect(maps.Values(contracts))...), getAgentQuota: getAgentQuota}
}

// getAccrualTime returns the time in which the company's quota covers cost, or 0 if it has no cost quota.
func getAccrualTime(progress *replica.Progress, cost contract.Cost) time.Duration {
	config := progress.Keyring.Config
	member := config.GetActiveMember(progress.Company)
	if member == nil || !config.HasRuleVersion(consortium.RuleVersion2) {
		return 0
	}
	return time.Duration(float64(cost.Ordinary) / float64(config.GetCostQuota(member)) * float64(time.Second))
}

// HandleApplied takes the output of each log entry, in order.
func (q *Quota) HandleApplied(now time.Time, output *replica.Output) {
	for _, event := range output.Agent {
		var debt time.Duration
		if created, isCreated := event.(agentlog.BatchCreated); isCreated {
			debt = getAccrualTime(&output.Progress, q.model.ComputeCost(created.Batch.Body))
		}
		q.mutex.Lock()
		switch event := event.(type) {
		case agentlog.BatchCreated:
			q.paidTime = now.Add(max(q.paidTime.Sub(now), 0) + debt)
			q.unordered = append(q.unordered, batchDebt{event.Batch.Number, debt})
			q.unorderedDebt += debt
		case agentlog.SlotApplied:
			// Ordering bounds the debt. A node that replays its log would otherwise charge all batches at once.
			for _, header := range event.Batches {
				for header.Origin == output.Progress.Company && len(q.unordered) > 0 && q.unordered[0].number <= header.Number {
					q.paidTime = now.Add(min(q.paidTime.Sub(now), maxOrderedDebt+q.unorderedDebt))
					q.unorderedDebt, q.unordered = q.unorderedDebt-q.unordered[0].debt, q.unordered[1:]
				}
			}
		case agentlog.EpochStarted:
			q.paidTime = now
		}
		q.mutex.Unlock()
	}
}

// GetOrderedDebt returns the debt of the ordered batches. It omits the outbox, which a log replay can overstate.
func (q *Quota) GetOrderedDebt(now time.Time) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return max(max(q.paidTime.Sub(now), 0)-q.unorderedDebt, 0)
}

// RestoreDebt sets when the debt of epoch from before a restart is covered. It is called before any request.
func (q *Quota) RestoreDebt(epoch uint64, paidTime time.Time) {
	q.restoredEpoch, q.restoredPaidTime = epoch, paidTime
}

// GetDebt returns the debt of the applied batches: the highest of those that the log, the last run of the node and the
// leader's agent show.
func (q *Quota) GetDebt(now time.Time, progress *replica.Progress) (debt time.Duration) {
	config := progress.Keyring.Config
	member := config.GetActiveMember(progress.Company)
	if q.getAgentQuota != nil && member != nil && config.HasRuleVersion(consortium.RuleVersion2) {
		var isByteQuotaBinding bool
		if debt, isByteQuotaBinding = q.getAgentQuota(config.Epoch); isByteQuotaBinding {
			debt = max(debt, time.Duration(progress.OutboxBytes)*time.Second/time.Duration(config.GetByteQuota(member)))
		}
	}
	if q.restoredEpoch == config.Epoch {
		debt = max(debt, q.restoredPaidTime.Sub(now))
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return max(debt, q.paidTime.Sub(now), 0)
}

// AdmitWrite charges the shared transactions of a new call, unless the earlier debt exceeds QuotaDebt.
func (q *Quota) AdmitWrite(now time.Time, progress *replica.Progress, transactions []ledger.Transaction) error {
	// A batch that only publishes an anchor waits like any other.
	cost := q.model.ComputeTransactionCost(transactions)
	if cost.Ordinary == 0 && cost.Control > 0 {
		return nil
	}
	debt := q.GetDebt(now, progress)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if now.Sub(q.windowStart) > admissionWindow {
		q.admittedDebt, q.windowStart = 0, now
	}
	err := QuotaDebt.CheckDuration(max(debt, max(q.paidTime.Sub(now), 0)+q.admittedDebt))
	if err == nil {
		q.admittedDebt += getAccrualTime(progress, cost)
	}
	return err
}
