package admission

import (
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

// AgentQuotaFunc returns QuotaDebt of this node's agent, if it has one in epoch.
type AgentQuotaFunc func(epoch uint64) time.Duration

// Quota estimates how far the company is ahead of its quotas. It is safe for concurrent use.
type Quota struct {
	model         contract.CostModel
	getAgentQuota AgentQuotaFunc

	mutex sync.Mutex
	// paidTime is when the quota has covered the batches in the company log.
	paidTime time.Time
	// loggedDebt is the debt at the last log entry, by the leaders' clocks. It bounds paidTime, because a node that
	// replays its log would otherwise charge all batches at once.
	loggedDebt time.Duration
	// unordered holds the batches in the outbox, and unorderedDebt the sum of their debts.
	unordered     []batchDebt
	unorderedDebt time.Duration
	// admittedDebt is that of this node's calls since windowStart.
	admittedDebt time.Duration
	windowStart  time.Time
	// costQuota is the rate at which the debts above accrue.
	costQuota int64
	// restoredPaidTime is the paidTime from before a restart. It holds under restoredTerms only.
	restoredPaidTime time.Time
	restoredTerms    QuotaTerms
}

// QuotaTerms are what a debt depends on. A participant's quota changes within an epoch.
type QuotaTerms struct {
	Epoch     uint64 `json:"epoch"`
	CostQuota int64  `json:"cost_quota"`
}

// GetQuotaTerms returns the terms of the company. CostQuota is 0 if it has none.
func GetQuotaTerms(progress *replica.Progress) QuotaTerms {
	config := progress.Keyring.Config
	terms := QuotaTerms{Epoch: config.Epoch}
	member := config.GetActiveMember(progress.Company)
	if member != nil && config.HasRuleVersion(consortium.RuleVersion2) {
		terms.CostQuota = config.GetCostQuota(member)
	}
	return terms
}

type batchDebt struct {
	number uint64
	debt   time.Duration
}

// NewQuota returns a Quota without debt. getAgentQuota may be nil.
func NewQuota(contracts execution.Registry, getAgentQuota AgentQuotaFunc) *Quota {
	return &Quota{model: contracts.NewCostModel(), getAgentQuota: getAgentQuota}
}

// getAccrualTime returns the time in which the company's quotas cover both cost and byteCount, or 0 if it has no cost
// quota or cost is that of control contracts alone. A participant has no byte quota.
func getAccrualTime(progress *replica.Progress, cost contract.Cost, byteCount int) time.Duration {
	config, costQuota := progress.Keyring.Config, GetQuotaTerms(progress).CostQuota
	if costQuota == 0 || cost.Ordinary == 0 {
		return 0
	}
	seconds := float64(cost.Ordinary) / float64(costQuota)
	if voter := config.FindMember(progress.Company); voter >= 0 {
		seconds = max(seconds, float64(byteCount)/float64(config.GetByteQuota(&config.Members[voter])))
	}
	return time.Duration(seconds * float64(time.Second))
}

// setCostQuota converts each debt to the time in which costQuota covers it.
func (q *Quota) setCostQuota(now time.Time, costQuota int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if costQuota == q.costQuota || costQuota == 0 {
		return
	}
	convertDebt := func(debt time.Duration) time.Duration {
		return time.Duration(float64(max(debt, 0)) * float64(q.costQuota) / float64(costQuota))
	}
	q.paidTime, q.admittedDebt, q.unorderedDebt = now.Add(convertDebt(q.paidTime.Sub(now))), convertDebt(q.admittedDebt), 0
	for index := range q.unordered {
		q.unordered[index].debt = convertDebt(q.unordered[index].debt)
		q.unorderedDebt += q.unordered[index].debt
	}
	q.loggedDebt, q.costQuota = convertDebt(q.loggedDebt), costQuota
}

// HandleApplied takes the output of each log entry, in order.
func (q *Quota) HandleApplied(now time.Time, output *replica.Output) {
	q.setCostQuota(now, GetQuotaTerms(&output.Progress).CostQuota)
	q.mutex.Lock()
	q.loggedDebt = max(q.loggedDebt-output.Elapsed, 0)
	if q.paidTime.Sub(now) > q.loggedDebt {
		q.paidTime = now.Add(q.loggedDebt)
	}
	q.mutex.Unlock()
	for _, event := range output.Agent {
		var debt time.Duration
		if created, isCreated := event.(agentlog.BatchCreated); isCreated {
			debt = getAccrualTime(&output.Progress, q.model.ComputeCost(created.Batch.Body), created.Batch.GetAttachedBytes())
		}
		q.mutex.Lock()
		switch event := event.(type) {
		case agentlog.BatchCreated:
			if event.Batch.GetSequence() == ledger.ControlSequence {
				break
			}
			q.paidTime = now.Add(max(q.paidTime.Sub(now), 0) + debt)
			q.unordered = append(q.unordered, batchDebt{event.Batch.Number, debt})
			q.unorderedDebt, q.loggedDebt = q.unorderedDebt+debt, q.loggedDebt+debt
		case agentlog.SlotApplied:
			// Ordering bounds the debt too.
			for _, header := range event.Batches {
				isOwnData := header.Origin == output.Progress.Company && header.GetSequence() == ledger.DataSequence
				for isOwnData && len(q.unordered) > 0 && q.unordered[0].number <= header.Number {
					if q.unordered[0].debt > 0 { // A control batch is ordered at any debt.
						q.paidTime = now.Add(min(q.paidTime.Sub(now), maxOrderedDebt+q.unorderedDebt))
					}
					q.unorderedDebt, q.unordered = q.unorderedDebt-q.unordered[0].debt, q.unordered[1:]
				}
			}
		case agentlog.EpochStarted:
			q.paidTime, q.loggedDebt = now, 0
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

// RestoreDebt sets when the debt from before a restart is covered under terms. It is called before any request.
func (q *Quota) RestoreDebt(terms QuotaTerms, paidTime time.Time) {
	q.restoredTerms, q.restoredPaidTime = terms, paidTime
}

// GetDebt returns the debt of the applied batches: the highest of those that the log, the last run of the node and the
// leader's agent show.
func (q *Quota) GetDebt(now time.Time, progress *replica.Progress) (debt time.Duration) {
	config := progress.Keyring.Config
	member := config.GetActiveMember(progress.Company)
	if q.getAgentQuota != nil && member != nil && config.HasRuleVersion(consortium.RuleVersion2) {
		debt = q.getAgentQuota(config.Epoch)
	}
	if q.restoredTerms == GetQuotaTerms(progress) {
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
		q.admittedDebt += getAccrualTime(progress, cost, ledger.CountPayloadBytes(transactions))
	}
	return err
}
