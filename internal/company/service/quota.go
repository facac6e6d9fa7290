package service

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/contract/execution"
)

const (
	// maxQuotaDebt is the debt from which ordinary shared writes are refused. A company's batches are ordered in
	// sequence, so a write that waited for a longer debt would hold up the governance transactions behind it.
	maxQuotaDebt = 3 * time.Second
	// admissionWindow is how long an admitted call counts as debt that the log has not reported yet.
	admissionWindow = 250 * time.Millisecond
	// maxOrderedDebt is the highest debt at which a proposer orders a batch.
	maxOrderedDebt = time.Second
)

// quotaDebt estimates how far the company is ahead of its cost quota.
type quotaDebt struct {
	model contract.CostModel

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

func newQuotaDebt(contracts execution.Registry) *quotaDebt {
	return &quotaDebt{model: contract.NewCostModel(slices.Collect(maps.Values(contracts))...)}
}

// getAccrualTime returns the time in which the company's quota covers cost, or 0 if it has no cost quota.
func getAccrualTime(progress *replica.Progress, cost contract.Cost) time.Duration {
	config := progress.Keyring.Config
	member := config.GetMember(progress.Company)
	if member == nil || !config.HasRuleVersion(consortium.RuleVersion2) {
		return 0
	}
	return time.Duration(float64(cost.Ordinary) / float64(config.GetCostQuota(member)) * float64(time.Second))
}

func (q *quotaDebt) handleApplied(now time.Time, output *replica.Output) {
	for _, event := range output.Agent {
		switch event := event.(type) {
		case agentlog.BatchCreated:
			debt := getAccrualTime(&output.Progress, q.model.ComputeCost(event.Batch.Body))
			q.mutex.Lock()
			q.paidTime = now.Add(max(q.paidTime.Sub(now), 0) + debt)
			q.unordered = append(q.unordered, batchDebt{event.Batch.Number, debt})
			q.unorderedDebt += debt
			q.mutex.Unlock()
		case agentlog.SlotApplied:
			for _, header := range event.Batches {
				if header.Origin == output.Progress.Company {
					q.markOrdered(now, header.Number)
				}
			}
		case agentlog.EpochStarted:
			q.mutex.Lock()
			q.paidTime = now
			q.mutex.Unlock()
		}
	}
}

// markOrdered limits the debt to what it can be once the batches up to number are ordered. A node that replays its
// log would otherwise charge all of those batches at once.
func (q *quotaDebt) markOrdered(now time.Time, number uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.unordered) > 0 && q.unordered[0].number <= number {
		q.paidTime = now.Add(min(q.paidTime.Sub(now), maxOrderedDebt+q.unorderedDebt))
		q.unorderedDebt -= q.unordered[0].debt
		q.unordered = q.unordered[1:]
	}
}

// addDebt adds the debt of a new call, unless the earlier debt exceeds maxQuotaDebt. It returns the earlier debt.
func (q *quotaDebt) addDebt(now time.Time, added time.Duration) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if now.Sub(q.windowStart) > admissionWindow {
		q.admittedDebt, q.windowStart = 0, now
	}
	debt := max(q.paidTime.Sub(now), 0) + q.admittedDebt
	if debt <= maxQuotaDebt {
		q.admittedDebt += added
	}
	return debt
}

// GetOrderedDebt returns the debt of the ordered batches. It omits the outbox, which a log replay can overstate.
func (s *Service) GetOrderedDebt() time.Duration {
	s.quota.mutex.Lock()
	defer s.quota.mutex.Unlock()
	return max(max(s.quota.paidTime.Sub(s.getTime()), 0)-s.quota.unorderedDebt, 0)
}

// RestoreQuotaDebt sets the debt that remains in epoch from before a restart. It is called before any request.
func (s *Service) RestoreQuotaDebt(epoch uint64, debt time.Duration) {
	s.quota.restoredEpoch, s.quota.restoredPaidTime = epoch, s.getTime().Add(debt)
}

// getKnownDebt returns the debt that the log's batches do not show: that from before a restart, and on the leader that
// of Options.GetQuotaStatus.
func (s *Service) getKnownDebt(now time.Time, progress *replica.Progress) (debt time.Duration) {
	config := progress.Keyring.Config
	if s.quota.restoredEpoch == config.Epoch {
		debt = s.quota.restoredPaidTime.Sub(now)
	}
	member := config.GetMember(progress.Company)
	if s.options.GetQuotaStatus == nil || member == nil || !config.HasRuleVersion(consortium.RuleVersion2) {
		return debt
	}
	orderedDebt, isByteQuotaBinding := s.options.GetQuotaStatus(config.Epoch)
	if isByteQuotaBinding {
		debt = max(debt, time.Duration(progress.OutboxBytes)*time.Second/time.Duration(config.GetByteQuota(member)))
	}
	return max(debt, orderedDebt)
}

// GetExcessDebt returns by how much the debt of the applied batches exceeds what an ordinary batch may wait for.
func (s *Service) GetExcessDebt() time.Duration {
	now := s.getTime()
	debt := max(s.getKnownDebt(now, s.GetProgress()), 0)
	s.quota.mutex.Lock()
	defer s.quota.mutex.Unlock()
	return max(debt, s.quota.paidTime.Sub(now)) - maxQuotaDebt
}

// checkQuota refuses a shared request that would wait for more than maxQuotaDebt, unless it repeats a logged one.
func (s *Service) checkQuota(call *Call, request *Request) error {
	if call.scope != contract.Shared {
		return nil
	}
	// A batch that only publishes an anchor waits like any other.
	cost := s.quota.model.ComputeTransactionCost(request.Transactions)
	if cost.Ordinary == 0 && cost.Control > 0 {
		return nil
	}
	now, progress := s.getTime(), s.GetProgress()
	debt := s.getKnownDebt(now, progress)
	if debt <= maxQuotaDebt {
		debt = s.quota.addDebt(now, getAccrualTime(progress, cost))
	}
	if debt <= maxQuotaDebt {
		return nil
	}
	return s.queryReplica(context.Background(), func(query *replica.Query) error {
		if _, isLogged := query.FindRequest(call.key); isLogged {
			return nil
		}
		return fmt.Errorf("%w: the company has used its quota of the next %s", ErrOverloaded, debt.Round(time.Second))
	})
}
