package service

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

func (c *Core) measureBacklogs(now time.Time) {
	for _, scope := range []contract.Scope{contract.Private, contract.Shared} {
		var delay time.Duration
		oldest := slices.IndexFunc(c.calls, func(call *Call) bool { return call.measuresScope(scope) })
		if oldest >= 0 {
			delay = min(now.Sub(c.calls[oldest].startTime), now.Sub(c.changeTime))
		}
		c.backlogs[scope].MeasureDelay(now, delay, checkInterval)
	}
}

// chargeCall adds call to the backlog of its scope, or refuses it.
func (c *Core) chargeCall(now time.Time, call *Call) error {
	// An added company is not a member on its own nodes until it has caught up, so a retry can succeed.
	if company := c.progress.Company; call.scope == contract.Shared &&
		!c.progress.Keyring.Config.IsActiveMember(company) {
		config, membership := c.progress.Keyring.Config, "not a member"
		if config.GetAnyMember(company) != nil {
			membership = "a non-voting member"
		}
		return fmt.Errorf("%w for shared writes: %s is %s in epoch %d", ErrUnavailable, company, membership, config.Epoch)
	}
	if company := c.progress.Company; call.scope == contract.Shared &&
		c.progress.Keyring.Config.GetParticipant(company).HasViewScope() {
		return fmt.Errorf("%w for shared writes: %w", ErrUnavailable, consortium.NewViewScopeError(company))
	}
	backlog := &c.backlogs[call.scope]
	// Admitted requests wait for the node's empty batches, whose refusal would only enlarge the backlog.
	if err := backlog.CheckDelay(now, c.progress, 0); err != nil && !call.isUrgent && !call.isAnchorOnly {
		return err
	}
	return backlog.AdmitWrite(c.progress, len(call.record), call.isUrgent)
}

// CheckSharedDelay refuses a shared request that would wait for its submission behind waitingBytes of others, if those
// and the submitted ones are an overload.
func (s *Service) CheckSharedDelay(waitingBytes int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.core.backlogs[contract.Shared].CheckDelay(s.getTime(), s.core.progress, waitingBytes)
}

// GetExcessDebt returns by how much the debt of the applied batches exceeds what an ordinary batch may wait for.
func (s *Service) GetExcessDebt() time.Duration {
	return s.Quota.GetDebt(s.getTime(), s.GetProgress()) - admission.QuotaDebt.GetDuration()
}

// checkQuota refuses a shared request that would wait too long for the quota, unless it repeats a logged one.
func (s *Service) checkQuota(call *Call, request *Request) error {
	if call.scope != contract.Shared {
		return nil
	}
	overload := s.Quota.AdmitWrite(s.getTime(), s.GetProgress(), request.Transactions)
	if overload == nil {
		return nil
	}
	return s.queryReplica(context.Background(), func(query *replica.Query) error {
		if _, isLogged := query.FindRequest(call.key); isLogged {
			return nil
		}
		return overload
	})
}

// isUrgent reports whether transactions are all of control contracts, which a bulk load must not keep out.
func isUrgent(transactions []ledger.Transaction) bool {
	return len(transactions) > 0 && !slices.ContainsFunc(transactions, func(transaction ledger.Transaction) bool {
		return !contract.IsControlContract(transaction.Contract)
	})
}
