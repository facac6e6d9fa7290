package preparation

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// A request that cannot be submitted at once takes a turn in the requestQueue. It has no goroutine, and passes through
// these steps, each of which serves all the turns that wait for it:
//
//  1. lookUpTurns answers the repetition of a final request.
//  2. The turn waits until its predecessors have left.
//  3. routeTurn sends it to checkExclusiveCustody or to a confirmation, as often as it needs one.
//  4. A worker of the workerPool prepares and submits it, together with the turns that only it has blocked.
//
// While the consortium cannot be reached, the request is deferred and answered as pending. It cannot enter the outbox
// yet, because its readers and their keys are not known.

const (
	// retryInterval separates the attempts to prepare a request that has been answered as pending.
	retryInterval = 500 * time.Millisecond
	// maxReadRetryDuration ends those attempts if the reads keep failing, because later requests wait behind them.
	maxReadRetryDuration = 30 * time.Second
	// minDeliveryTimeout is how long the service keeps sending a prepared request to the leader.
	minDeliveryTimeout = time.Minute
)

// backgroundRequest is a request that waits for earlier ones, for a confirmation or for a read.
type backgroundRequest struct {
	requirements
	request     service.Request
	items       []item
	arrivalTime time.Time
	timeout     time.Duration
	*responder
	// isAdopted means that the request comes from the company log, and has no client on this node.
	isAdopted bool
	// hasExclusiveCustody means that its holder's moves may need no confirmation.
	hasExclusiveCustody bool
	// minConfirmationTime, unless zero, asks for a confirmation after the request's successors, or after an upgrade.
	minConfirmationTime time.Time
	// limitCheck is nil unless the request may be an SDK's batch.
	limitCheck *limitCheck
	// firstReadFailureTime is zero until a read has failed for another cause than a missing certificate.
	firstReadFailureTime time.Time
}

// waitLists holds the turns that have no predecessor and wait for neither a confirmation nor a worker.
type waitLists struct {
	lookups, custodyChecks waitList
	// adoptions holds the adopted turns of a follower, and retries those whose preparation has failed.
	adoptions, retries waitList
	// upgrades holds the turns that wait for mayWriteCustody.
	upgrades waitList
}

func (r *backgroundRequest) getRemainingTime() time.Duration {
	return r.timeout - time.Since(r.arrivalTime)
}

func (r *backgroundRequest) getReadTimeout() time.Duration {
	if r.isAnswered.Load() {
		return maxReadTimeout
	}
	return min(max(r.timeout, minReadTimeout), maxReadTimeout)
}

// isBacklog reports whether the request can no longer be refused for an overload.
func (r *backgroundRequest) isBacklog() bool { return r.isAnswered.Load() || r.deferral.hasBeenSent() }

// isSettled reports whether the request, whose id has state, needs no preparation any more. The leader and the node
// that has received a deferred request both prepare it.
func (r *backgroundRequest) isSettled(state replica.RequestState) bool {
	if r.isAdopted {
		return state.Phase != replica.PhaseDeferred
	}
	return isAdmitted(state) && r.isAnswered.Load() && state.Digest == r.request.ComputeDigest()
}

// startTurn starts the timers and the first step of the node's own request.
func (p *Preparer) startTurn(entered *turn) {
	r := entered.backgroundRequest
	if r.limitCheck != nil {
		p.scheduleLimitCheck(entered)
	}
	p.startAnswerTimer(r, minReadTimeout)
	p.lists.lookups.addTurn(entered, nil, p.lookUpTurns)
}

// lookUpTurns takes turns that are still claimed.
func (p *Preparer) lookUpTurns(turns []*turn) {
	for _, next := range turns {
		p.lookUpRequest(next.backgroundRequest, func(isFinal bool) {
			if isFinal {
				p.routeTurns(p.finishTurn(next))
			} else {
				p.routeTurns([]*turn{next})
			}
		})
	}
}

// routeTurns passes on the claimed turns, and those that they unblock.
func (p *Preparer) routeTurns(turns []*turn) {
	for position := 0; position < len(turns); position++ {
		turns = append(turns, p.routeTurn(turns[position])...)
	}
}

// resumeTurns is routeTurns for parked turns.
func (p *Preparer) resumeTurns(parked []*turn) {
	for _, next := range parked {
		if p.queue.claim(next) {
			p.routeTurns([]*turn{next})
		}
	}
}

// routeTurn adds claimed to the list of its next step, or ends it.
func (p *Preparer) routeTurn(claimed *turn) (unblocked []*turn) {
	if isReleased, refusal := p.queue.release(claimed); refusal != nil {
		return p.failTurn(claimed, refusal, false)
	} else if isReleased {
		return nil
	}
	if !p.mayWriteCustody() && p.Lifetime.Err() == nil {
		return p.parkTurn(claimed, func() { p.lists.upgrades.addTurn(claimed, p.waitForUpgrade, p.resumeAfterUpgrade) })
	}
	r, confirmedTime := claimed.backgroundRequest, p.confirmations.getConfirmedTime()
	// The confirmation saves the polling of an adopted request during an outage.
	if r.isAdopted && confirmedTime.After(r.arrivalTime) {
		switch state, err := p.findState(r.request.ID); {
		case p.Lifetime.Err() != nil, err == nil && r.isSettled(state):
			return p.finishTurn(claimed)
		case err != nil || !p.Service.IsLeader():
			return p.parkTurn(claimed, func() { p.lists.adoptions.addTurn(claimed, p.sleepForPoll, p.resumeTurns) })
		}
	}
	if r.needsLease {
		hasLease, since := p.confirmations.hasLease(time.Now()), r.arrivalTime.Add(-leaseRenewalAge)
		if !hasLease && !confirmedTime.After(since) {
			return p.parkTurn(claimed, func() { p.confirmations.addWaiter(since, claimed, p) })
		}
		// The backlog needs a confirmation for its group.
		r.needsLease, r.needsPresentKeys = false, r.needsPresentKeys || !hasLease || r.isBacklog()
	}
	since := p.findConfirmationTime(claimed)
	mayBeExclusive := r.hasHolderMoves && !r.needsPresentState && !r.needsPresentKeys && !r.isAdopted
	switch {
	case !since.IsZero() && confirmedTime.After(since):
		r.needsPresentState = r.needsPresentState || r.hasHolderMoves
		fallthrough
	case since.IsZero():
		return p.queueForWorker(claimed)
	case mayBeExclusive:
		return p.parkTurn(claimed, func() { p.lists.custodyChecks.addTurn(claimed, nil, p.checkExclusiveCustody) })
	}
	return p.parkTurn(claimed, func() { p.confirmations.addWaiter(since, claimed, p) })
}

// findConfirmationTime returns the time after which the confirmation for claimed must be sent, or zero for none.
func (p *Preparer) findConfirmationTime(claimed *turn) time.Time {
	r := claimed.backgroundRequest
	if !r.needsConfirmation() {
		return time.Time{}
	}
	since := r.arrivalTime
	if r.needsPresentState || r.hasHolderMoves {
		since = getLaterTime(since, p.queue.getChangeTime(claimed))
	}
	// The confirmations of an outage precede the later requests, which would then need a round of their own.
	if r.minConfirmationTime.IsZero() && r.isBacklog() && p.confirmations.getConfirmedTime().After(since) {
		r.minConfirmationTime = p.queue.getLastArrivalTime(claimed)
	}
	return getLaterTime(since, r.minConfirmationTime)
}

func (r *backgroundRequest) needsConfirmation() bool {
	return r.needsPresentState || r.needsPresentKeys || r.needsLease || r.hasHolderMoves || r.isAdopted
}

func (p *Preparer) sleepForPoll()  { timing.Sleep(p.Lifetime, pollInterval) }
func (p *Preparer) sleepForRetry() { timing.Sleep(p.Lifetime, retryInterval) }

func (p *Preparer) queueForWorker(claimed *turn) (unblocked []*turn) {
	isBacklog := claimed.isBacklog()
	return p.parkTurn(claimed, func() { p.workers.addTurn(claimed, isBacklog, p) })
}

// parkTurn calls addToList, which must not read the request, unless claimed has been refused.
func (p *Preparer) parkTurn(claimed *turn, addToList func()) (unblocked []*turn) {
	if refusal := p.queue.park(claimed); refusal != nil {
		return p.failTurn(claimed, refusal, false)
	}
	addToList()
	return nil
}

// handleConfirmation implements confirmationSender.
func (p *Preparer) handleConfirmation(parked []*turn, err error) {
	if err == nil {
		p.resumeTurns(parked)
		return
	}
	for _, next := range parked {
		if p.queue.claim(next) {
			p.routeTurns(p.failTurn(next, convertTimeout(err), false))
		}
	}
}

// refuseEarly ends the request of entered, wherever that waits. Its deferral must be closed.
func (p *Preparer) refuseEarly(entered *turn, refusal error) {
	if p.queue.claimForRefusal(entered, refusal) {
		p.routeTurns(p.failTurn(entered, refusal, false))
	}
}

// failTurn ends claimed, whose preparation has failed with err, or queues it for another attempt.
func (p *Preparer) failTurn(claimed *turn, err error, isReadFailure bool) (unblocked []*turn) {
	r := claimed.backgroundRequest
	if isReadFailure {
		r.firstReadFailureTime = cmp.Or(r.firstReadFailureTime, time.Now())
	}
	// A refusal means that nothing was written, so that of a deferred or pending request must pass through the log.
	isRefusable := !r.isAnswered.Load() && r.deferral.closeUnlessSent()
	isInvalid := errors.Is(err, service.ErrInvalid)
	isExhausted := isReadFailure && time.Since(r.firstReadFailureTime) > maxReadRetryDuration
	switch {
	case isRefusable:
		return p.refuseTurn(claimed, err, r.request.NeedsFinalRefusal)
	case p.Lifetime.Err() != nil, !isInvalid && isExhausted && !p.Service.IsLeader():
		r.answer(service.Response{IsPending: true}, nil)
		return p.finishTurn(claimed)
	case !isInvalid && !isExhausted:
		return p.parkTurn(claimed, func() { p.lists.retries.addTurn(claimed, p.sleepForRetry, p.resumeTurns) })
	}
	go func() {
		if p.discardRequest(r, err) && isInvalid {
			p.routeTurns(p.refuseTurn(claimed, err, true))
			return
		}
		r.answer(service.Response{IsPending: true}, nil)
		p.routeTurns(p.finishTurn(claimed))
	}()
	return nil
}

// refuseTurn makes the id of claimed unknown, and then answers its client with refusal.
func (p *Preparer) refuseTurn(claimed *turn, refusal error, needsFinalRefusal bool) (unblocked []*turn) {
	r := claimed.backgroundRequest
	wasAnswered := r.isAnswered.Swap(true)
	if unblocked = p.finishTurn(claimed); !wasAnswered {
		refused := r.request
		refused.NeedsFinalRefusal = needsFinalRefusal
		p.Service.AnswerRefused(refused, refusal, r.getRemainingTime(), r.deliverAnswer)
	}
	return unblocked
}

// finishTurn removes claimed, which is submitted, refused or final.
func (p *Preparer) finishTurn(claimed *turn) (unblocked []*turn) {
	r := claimed.backgroundRequest
	r.timers.stopTimers()
	unblocked, repetitions := p.queue.leave(claimed)
	for _, repetition := range repetitions {
		if !repetition.isAnswered.Load() {
			p.submitAgain(repetition)
		}
	}
	// The node that received the request may have stopped, so the leader follows it like a pending one of its own.
	if r.isAdopted && p.Service.IsLeader() {
		ignoreAnswer := func(service.Response, error) {}
		p.addMissedDisclosures(r.request.ID, r.items, time.Now(), ignoreAnswer)(service.Response{IsPending: true}, nil)
	}
	return unblocked
}

// submitAgain is Submit for r, which has waited without a turn. The timers of r keep running until its answer, because
// the time limits of the new submission start later.
func (p *Preparer) submitAgain(r *backgroundRequest) {
	client := r.responder
	answer := func(response service.Response, err error) {
		client.timers.stopTimers()
		client.answer(response, err)
	}
	if err := p.Submit(r.request, r.getRemainingTime(), answer); err != nil {
		p.Service.AnswerRefused(r.request, err, r.getRemainingTime(), answer)
	}
}

// submitIfReadersExist submits r, which names a reader that the node does not know, if a confirmation shows that
// member. r takes no turn before, because a request that is probably invalid must not be answered as pending.
func (p *Preparer) submitIfReadersExist(r *backgroundRequest) {
	ctx, cancel := context.WithTimeout(p.Lifetime, r.getReadTimeout())
	defer cancel()
	if err := cmp.Or(convertTimeout(p.ConfirmState(ctx, r.arrivalTime)), p.checkReaders(r.items)); err != nil {
		p.Service.AnswerRefused(r.request, err, r.getRemainingTime(), r.answer)
		return
	}
	p.submitAgain(r)
}
