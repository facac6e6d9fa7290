package preparation

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// limitCheckTimeout ends the waits of a limitCheck, for which the deferrals of later requests wait.
const limitCheckTimeout = maxDeferralWait - 2*maxDeferralDelay

// errEarlyRefusal is service.ErrInvalid for a cause that a limitCheck reports too, such as an exceeded limit.
var errEarlyRefusal = fmt.Errorf("%w", service.ErrInvalid)

// limitCheck prepares a waiting request in the node's own state, only to check its limits. An SDK divides a refused
// batch until the cause fails alone, but the refusal of a deferred one waits for the consortium. So the check precedes
// the deferral.
type limitCheck struct{ isDone atomic.Bool }

// scheduleLimitCheck runs the limitCheck of r once r, or a confirmation, has waited for the delay of a deferral. So the
// parts of a batch that arrive during an outage are checked at once.
func (p *Preparer) scheduleLimitCheck(entered *turn) {
	r := entered.backgroundRequest
	input := r.getPassInput() // The owner of the turn changes the requirements of r.
	delay := min(r.getReadTimeout()/2, time.Until(p.confirmations.getWaitStart().Add(maxDeferralDelay)))
	r.timers.startTimer(delay, func() {
		defer r.limitCheck.isDone.Store(true)
		// Once r is pending, only the preparation in the confirmed state may refuse it.
		if err := p.checkLimits(r.request, input); err != nil && !r.isAnswered.Load() && r.deferral.closeUnlessSent() {
			p.refuseEarly(entered, err)
		}
	})
}

// checkLimits returns service.ErrInvalid if request exceeds a limit when it is prepared in the node's present state,
// and a service.UnavailableTransactionsError if only a part of it needs an unreachable archive. It ignores any other
// failure, which the confirmed state need not repeat.
func (p *Preparer) checkLimits(request service.Request, input passInput) error {
	ctx, cancel := context.WithTimeout(p.Lifetime, limitCheckTimeout)
	defer cancel()
	var items []item
	release, err := p.Queue.AcquireSlot(ctx)
	if err == nil {
		held := &slot{queue: p.Queue, release: release}
		defer held.Unlock()
		items, _, err = p.runPassOnce(ctx, input, held)
	}
	unreadable, isUnreadable := errors.AsType[*service.UnavailableTransactionsError](err)
	if errors.Is(err, errEarlyRefusal) ||
		isUnreadable && errors.Is(err, chain.ErrArchiveUnavailable) && len(unreadable.Indexes) < len(request.Transactions) {
		return err
	}
	if err != nil {
		return nil //nolint:nilerr // The preparation in the confirmed state reports it.
	}
	if _, err := p.sealRequest(&request, items, true); err != nil {
		return err
	}
	return p.Service.ValidateRequest(request)
}
