package preparation

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/proof/prover"
)

// A group is a turn and the turns that wait only for it or for each other. One pass completes them as if they were one
// request, so each sees the predicted effects of the earlier ones instead of waiting a round for their commit.
//
// The log must admit each request whose effects are predicted, and can refuse an id that it has not reserved. So only
// deferred requests form groups.

// maxGroupItemCount limits the operations of a group, apart from those of its first request.
const maxGroupItemCount = 1000

// measureLoad implements turnRunner.
func (p *Preparer) measureLoad() (logDelay, debt time.Duration) {
	return p.Service.GetLogDelay(), p.Service.Quota.GetDebt(time.Now(), p.Service.GetProgress())
}

// runTurn implements turnRunner.
func (p *Preparer) runTurn(head *turn, held *slot) (isRefused bool) {
	if !p.queue.claim(head) {
		return false
	}
	r := head.backgroundRequest
	if r.isAnswered.Load() {
		if state, err := p.findState(r.request.ID); err == nil && r.isSettled(state) {
			p.routeTurns(p.finishTurn(head))
			return false
		}
	}
	group := p.claimGroup(head)
	prepared, err := p.prepareGroup(group, held)
	var unblocked []*turn
	switch {
	case r.hasExclusiveCustody && (err != nil || p.needsConfirmedState(prepared[0])):
		r.hasExclusiveCustody, r.needsPresentState = false, true
	case err != nil:
		unblocked, group = p.failTurn(head, convertTimeout(err), !errors.Is(err, prover.ErrNotCertified)), group[1:]
	default:
		var submittedCount int
		submittedCount, err = p.submitGroup(group, prepared)
		for _, submitted := range group[:submittedCount] {
			unblocked = append(unblocked, p.finishTurn(submitted)...)
		}
		// A later turn that the service has refused is prepared again, as the first of a group.
		if group = group[submittedCount:]; submittedCount > 0 {
			break
		}
		isTransient := errors.Is(err, service.ErrOverloaded) || errors.Is(err, service.ErrUnavailable)
		if group = group[1:]; isTransient && r.isBacklog() && p.Lifetime.Err() == nil {
			unblocked = p.parkTurn(head, func() { isRefused = true })
		} else {
			unblocked = p.failTurn(head, err, false)
		}
	}
	p.routeTurns(append(unblocked, group...))
	return isRefused
}

// claimGroup returns the group of head. An atomic request has none, because a forecast does not undo an abort.
func (p *Preparer) claimGroup(head *turn) []*turn {
	isAtomic := func(next *turn) bool { return next.items[0].operation.Atomic.IsValid() }
	if head.hasExclusiveCustody || isAtomic(head) || !head.deferral.hasBeenSent() {
		return []*turn{head}
	}
	confirmedTime, isLeader, itemCount := p.confirmations.getConfirmedTime(), p.Service.IsLeader(), 0
	return p.queue.claimGroup(head, func(next *turn, submitTime time.Time) bool {
		isConfirmed := !next.needsConfirmation() || confirmedTime.After(getLaterTime(next.arrivalTime, submitTime))
		mayJoin := isConfirmed && (isLeader || !next.isAdopted) && !isAtomic(next) && next.deferral.hasBeenSent() &&
			itemCount+len(next.items) <= maxGroupItemCount
		if mayJoin {
			itemCount += len(next.items)
		}
		return mayJoin
	})
}

// prepareGroup returns the completed items of the first turns of group, or the failure of the very first.
func (p *Preparer) prepareGroup(group []*turn, held *slot) (prepared [][]item, _ error) {
	head := group[0].backgroundRequest
	if err := p.checkRuleVersion(service.ErrUnavailable, consortium.RuleVersion5); err != nil {
		return nil, err // An offline recovery has abandoned the upgrade.
	}
	// The cause of a failure ends up alone.
	for group = p.limitToReserved(group); len(group) > 1; group = group[:len(group)/2] {
		ctx, cancel := context.WithTimeout(p.Lifetime, minReadTimeout)
		items, err := p.runPass(ctx, joinRequests(group), held)
		if cancel(); err == nil {
			// If the log has admitted another attempt meanwhile, the pass may have seen its effects twice.
			return splitItems(p.limitToReserved(group), items), nil
		}
	}
	timeout := head.getReadTimeout()
	if head.hasExclusiveCustody {
		timeout = minReadTimeout
	}
	ctx, cancel := context.WithTimeout(p.Lifetime, timeout)
	defer cancel()
	items, err := p.runPassUntilRefused(ctx, head, held)
	return [][]item{items}, err
}

// limitToReserved returns the first turn of group, and the later ones as long as the log holds each, and all before it,
// as a deferred request.
func (p *Preparer) limitToReserved(group []*turn) []*turn {
	if len(group) == 1 {
		return group
	}
	for position, member := range group {
		state, err := p.findState(member.request.ID)
		if err != nil || state.Phase != replica.PhaseDeferred || state.Digest != member.request.ComputeDigest() {
			return group[:max(position, 1)]
		}
	}
	return group
}

// joinRequests returns the input of one pass over group.
func joinRequests(group []*turn) (joined passInput) {
	baseOffset := 0
	for _, member := range group {
		for _, next := range member.items {
			next.offset += baseOffset
			joined.items = append(joined.items, next)
		}
		baseOffset += len(member.request.Transactions)
		joined.arrivalTime = getLaterTime(joined.arrivalTime, member.arrivalTime)
		joined.isConfirmed = joined.isConfirmed || member.needsPresentState || member.hasHolderMoves
	}
	return joined
}

// splitItems returns the completed items of each turn of group, up to the first whose preparation is not valid for a
// request of its own.
func splitItems(group []*turn, items []item) (prepared [][]item) {
	for _, member := range group {
		own := items[:len(member.items)]
		for index := range own {
			own[index].offset = member.items[index].offset
		}
		// The entries of two requests need not be adjacent.
		if slices.ContainsFunc(own, func(next item) bool { return next.operation.TransferDistance > uint64(next.offset) }) {
			break
		}
		prepared, items = append(prepared, own), items[len(own):]
	}
	return prepared
}

// submitGroup submits the first turns of group, which have the completed items in prepared, until one is refused.
func (p *Preparer) submitGroup(group []*turn, prepared [][]item) (submittedCount int, _ error) {
	var requestGroup *service.RequestGroup
	if len(prepared) > 1 {
		requestGroup = &service.RequestGroup{}
		defer p.Service.ReleaseGroup(requestGroup)
	}
	for position, items := range prepared {
		if err := p.submitPrepared(group[position].backgroundRequest, items, requestGroup); err != nil {
			return position, err
		}
	}
	return len(prepared), nil
}

// submitPrepared passes r to the service. That sends a request again only until its timeout, of which the wait may
// have left nothing, so the client's timeout gets a timer of its own.
func (p *Preparer) submitPrepared(r *backgroundRequest, items []item, group *service.RequestGroup) error {
	deliveryTimeout, answer := max(r.getRemainingTime(), minDeliveryTimeout), r.answer
	timer := time.AfterFunc(deliveryTimeout, func() { answer(service.Response{IsPending: true}, nil) })
	request := r.request
	request.SurvivesRecovery, request.IsDeferred, request.Group = true, r.deferral.hasBeenSent(), group
	done := func(response service.Response, err error) {
		timer.Stop()
		answer(response, err)
	}
	err := p.sealAndSubmit(request, items, deliveryTimeout, done)
	if timer.Stop() && err == nil {
		timer.Reset(r.getRemainingTime())
	}
	return err
}
