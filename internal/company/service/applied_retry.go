package service

import (
	"context"
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
)

// answerAppliedRetry answers call from this node's ledger if it repeats a final request, and reports whether it did.
// The lookup never waits for apply, so it can miss such a request.
func (s *Service) answerAppliedRetry(call *Call, timeout time.Duration) bool {
	state, isFound := s.findFinalRequest(call.key, (*replica.Query).TryFindRequest)
	if !isFound || state.Digest != call.digest {
		return false
	}
	call.event.RequestState, call.remainingTime, call.record = state, max(timeout, checkInterval), nil
	s.deliverInBackground(Answer{call: call, needsOutcomes: true})
	return true
}

// HasOutcome reports whether this node could acknowledge the request with id at once.
func (s *Service) HasOutcome(id string) bool {
	if validateRequestID(id) != nil {
		return false
	}
	_, isFound := s.findFinalRequest(replica.NewRequestKey(id), (*replica.Query).FindRequest)
	return isFound
}

func (s *Service) findFinalRequest(
	key replica.RequestKey, find func(*replica.Query, replica.RequestKey) (replica.RequestState, bool),
) (state replica.RequestState, isFound bool) {
	err := s.Query(context.Background(), Consistency{}, func(query *replica.Query) error {
		state, isFound = find(query, key)
		return nil
	})
	if err != nil || !isFound {
		return state, false
	}
	// The replica can be one entry ahead of the service's progress, which must cover every response.
	progress := s.GetProgress()
	isCovered := state.FirstIndex+uint64(state.Count) <= progress.GetSize(state.Scope) &&
		state.FirstLinkedIndex < progress.PrivateSize
	return state, isCovered && isFinal(state, getAcknowledgeableSize(progress, s.certifiedSize.Load()))
}
