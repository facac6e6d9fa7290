package preparation

import (
	"cmp"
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
type limitCheck struct {
	isDone atomic.Bool
	// refused ends, with the refusal as its cause, once the check has refused the request.
	refused context.Context
	refuse  context.CancelCauseFunc
}

func newLimitCheck() *limitCheck {
	check := &limitCheck{}
	check.refused, check.refuse = context.WithCancelCause(context.Background())
	return check
}

// runPassUntilRefused is runPass for r alone. The refusal of its limitCheck ends a wait for the archive, which could
// otherwise last until r is answered as pending.
func (p *Preparer) runPassUntilRefused(ctx context.Context, r *backgroundRequest, held *slot) ([]item, error) {
	if r.limitCheck == nil || r.isAnswered.Load() {
		return p.runPass(ctx, r.getPassInput(), held)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.limitCheck.refused, cancel)()
	items, err := p.runPass(ctx, r.getPassInput(), held)
	if err != nil && !r.isAnswered.Load() {
		err = cmp.Or(context.Cause(r.limitCheck.refused), err)
	}
	return items, err
}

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
			r.limitCheck.refuse(err)
			p.refuseEarly(entered, err)
		}
	})
}

// checkLimits returns service.ErrInvalid if request exceeds a limit when it is prepared in the node's present state,
// and a service.UnavailableTransactionsError if only a part of it needs an archive that fails or hangs. It ignores any
// other failure, which the confirmed state need not repeat.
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
