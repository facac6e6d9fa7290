package service

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/ledger"
)

var errSharedReadLimit = fmt.Errorf("%w: the request reads over %d MiB of shared rows; split its holder conditions "+
	"or other shared reads over several requests", ErrInvalid, execution.MaxCollectedBytes>>20)

// Answer is the result of a Call.
type Answer struct {
	call     *Call
	response Response
	err      error
	// needsOutcomes reports a repeated request, whose first outcomes are in the chain.
	needsOutcomes bool
}

// Deliver calls the Done function of the call. For a repeated request, it first reads a chain of source.
func (a Answer) Deliver(source *replica.Replica) {
	if a.needsOutcomes {
		a.call.Done(readFirstResponse(source, a.call), nil)
	} else {
		a.call.Done(a.response, a.err)
	}
}

func readFirstResponse(source *replica.Replica, call *Call) (response Response) {
	ctx, cancel := context.WithTimeout(context.Background(), call.remainingTime)
	defer cancel()
	err := source.Query(ctx, func(query *replica.Query) (err error) {
		response, err = readResponse(query, call.event.RequestState)
		return err
	})
	if err != nil {
		return Response{IsPending: true} // The request was written, so this is no refusal.
	}
	return response
}

// TakeAnswers returns the answers since the previous call.
func (c *Core) TakeAnswers() []Answer {
	answers := c.answers
	c.answers = nil
	return answers
}

// HandleApplied takes the output of each log entry, in order.
func (c *Core) HandleApplied(now time.Time, progress *replica.Progress, events []replica.RequestEvent) {
	c.progress = progress
	for _, event := range events {
		delete(c.deliveries.abandoned, event.Key)
		for _, call := range c.callsByKey[event.Key] {
			if call.event.Phase != replica.PhaseApplied {
				c.handleEvent(now, call, event)
			}
		}
	}
	c.answerCertifiedCalls()
}

func (c *Core) handleEvent(now time.Time, call *Call, event replica.RequestEvent) {
	if event.Phase == replica.PhaseOversized {
		c.handleOversizedCopy(call, event)
		return
	}
	if event.Phase == replica.PhaseOvertaken {
		if !call.isLogged() && event.Digest == call.digest {
			c.addAnswer(Answer{call: call, response: Response{IsPending: true, PendingReason: overtakenReason}})
		}
		return
	}
	// A refusal reserves its id against other contents only if it has an entry.
	if event.Phase == replica.PhaseDeferred && event.Digest == call.digest ||
		event.Phase == replica.PhaseRefused && event.Digest != call.digest && event.Count == 0 {
		return // The log has refused another call with this id, and still awaits this one.
	}
	c.dispatcher.setDelivery(call, nil)
	call.event = event
	if event.Phase == replica.PhaseApplied {
		c.backlogs[call.getAwaitedScope()].LastApplyTime = now
	}
	call.remainingTime = max(call.deadline.Sub(now), checkInterval)
	switch {
	case event.Phase == replica.PhaseExpired && call.mayHaveRun:
		c.addAnswer(Answer{call: call, response: Response{IsPending: true, PendingReason: ErrRequestExpired.Error()}})
	case event.Phase == replica.PhaseExpired:
		c.addAnswer(Answer{call: call, err: ExpiredError{getMinIDTime(c.progress, c.requestWindow)}})
	case event.Phase == replica.PhaseRefused && event.Digest == call.digest:
		c.addAnswer(Answer{call: call, err: convertRefusal(event.Refusal)})
	case event.Digest != call.digest && (!event.IsVersion1 || !replica.HasVersion1Digest(call.record, event.Digest)):
		c.addAnswer(Answer{call: call, err: ErrRequestConflict})
	case event.Phase != replica.PhaseApplied:
	case event.Scope == contract.Private:
		c.acknowledgeCall(call)
	default:
		c.uncertified = append(c.uncertified, call)
	}
}

// handleOversizedCopy refuses call once none of its copies can run, since another one reads another shared state.
func (c *Core) handleOversizedCopy(call *Call, event replica.RequestEvent) {
	if event.Digest != call.digest {
		return
	}
	c.dispatcher.setDelivery(call, nil)
	if call.copyCount--; call.copyCount <= 0 {
		c.addAnswer(Answer{call: call, err: errSharedReadLimit})
	}
}

// HandleCertified answers the shared requests below sharedSize, whose verified
// certificate the leader's agent holds, without waiting for its commit.
func (c *Core) HandleCertified(sharedSize uint64) {
	c.certifiedSize = max(c.certifiedSize, sharedSize)
	c.answerCertifiedCalls()
}

func (c *Core) answerCertifiedCalls() {
	certifiedSize := getAcknowledgeableSize(c.progress, c.certifiedSize)
	for _, call := range c.uncertified {
		if !call.isAnswered && isFinal(call.event.RequestState, certifiedSize) {
			c.acknowledgeCall(call)
		}
	}
	c.uncertified = slices.DeleteFunc(c.uncertified, isAnswered)
}

func (c *Core) acknowledgeCall(call *Call) {
	response := makeResponse(call.event.RequestState, call.event.Outcomes, c.progress)
	c.addAnswer(Answer{call: call, response: response, needsOutcomes: response.Outcomes == nil})
}

// addAnswer queues answer, and releases what its call held.
func (c *Core) addAnswer(answer Answer) {
	call := answer.call
	c.answers = append(c.answers, answer)
	c.dispatcher.setDelivery(call, nil)
	c.backlogs[call.scope].FinishWrite(len(call.record))
	call.isAnswered, call.record = true, nil
	if siblings := c.callsByKey[call.key]; len(siblings) == 1 {
		delete(c.callsByKey, call.key)
	} else {
		// HandleApplied may be iterating over siblings.
		c.callsByKey[call.key] = slices.DeleteFunc(slices.Clone(siblings), isAnswered)
	}
}

// getCertifiedSize returns how many shared entries of progress have a certificate, given that the agent
// holds one for agentSize entries.
func getCertifiedSize(progress *replica.Progress, agentSize uint64) uint64 {
	row := progress.Keyring.Config.Participants.Find(progress.Company)
	if row != nil && row.Status == consortium.ParticipantRemoved {
		// Its last slot may have no certificate of its own, but a later certificate has proven each applied entry.
		agentSize = progress.Applied.Size
	}
	return max(progress.Certificate.Size, min(agentSize, progress.Applied.Size))
}

// getAcknowledgeableSize is getCertifiedSize without the entries whose outcomes on this node may differ from the
// certified ones.
func getAcknowledgeableSize(progress *replica.Progress, agentSize uint64) uint64 {
	if progress.SharedPause != nil {
		return 0
	}
	return min(getCertifiedSize(progress, agentSize), progress.Verified.Size)
}

// isFinal reports whether a request can be acknowledged.
func isFinal(state replica.RequestState, certifiedSize uint64) bool {
	return state.Phase == replica.PhaseApplied &&
		(state.Scope == contract.Private || state.FirstIndex+uint64(state.Count) <= certifiedSize)
}

func makeResponse(state replica.RequestState, outcomes []ledger.Outcome, progress *replica.Progress) Response {
	return Response{
		First: progress.GetPosition(state.Scope, state.FirstIndex), Outcomes: outcomes, Lineages: progress.Lineages,
	}
}
