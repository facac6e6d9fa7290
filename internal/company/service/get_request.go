package service

import (
	"context"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/api/requestid"
	"github.com/nerova-freight/ledger/internal/company/lane"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

// GetRequest returns the state of a request that any node of the company
// received, or ErrRequestNotFound. The leader may have acknowledged an applied
// request whose certificate is not committed yet, so it waits for that
// certificate, for at most CertificateTimeout and half of the time left in ctx.
// A linearizable read then fails instead of reporting the request as pending.
func (s *Service) GetRequest(ctx context.Context, id string, consistency Consistency) (Response, error) {
	if err := validateRequestID(id); err != nil {
		return Response{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	key := replica.NewRequestKey(id)
	response, state, err := s.readRequest(ctx, key, consistency)
	if err != nil || !response.IsPending || state.Phase != replica.PhaseApplied {
		return response, err
	}
	timeout := CertificateTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// After a timeout the request is still pending, and the second read reports any other failure.
	_, _ = s.WaitForProgress(
		waitContext,
		func(progress *replica.Progress) bool { return isFinal(state, s.GetCertifiedSize(progress)) },
	)
	response, _, err = s.readRequest(ctx, key, Consistency{})
	if err == nil && response.IsPending && consistency.IsLinearizable {
		return Response{}, fmt.Errorf("%w: the request has run, but this node has no certificate for it, so it "+
			"cannot tell whether another node has acknowledged it", ErrUnavailable)
	}
	return response, err
}

func (s *Service) readRequest(
	ctx context.Context,
	key replica.RequestKey,
	consistency Consistency,
) (response Response, state replica.RequestState, err error) {
	response = Response{IsPending: true}
	wasAwaited := s.hasCall(key)
	err = s.Query(ctx, consistency, func(query *replica.Query) (err error) {
		var found bool
		state, found = query.FindRequestOrDeferral(key)
		refusal := query.FindRefusal(key)
		switch progress, idTime := query.GetProgress(), key.GetTime(); {
		case found && isFinal(state, s.GetCertifiedSize(&progress)):
			response, err = readResponse(query, state)
		case found && state.Phase == replica.PhaseRefused:
			if refusal == nil || refusal.Digest != state.Digest {
				refusal = state.Refusal
			}
			err = convertRefusal(refusal)
		case found && state.Phase == replica.PhaseExpired:
			err = ErrRequestExpired
		case found || wasAwaited:
		case refusal != nil && !refusal.IsFinal:
			err = convertRefusal(refusal)
		case idTime != 0 && idTime <= progress.ForgottenIDTime:
			err = ErrRequestExpired
		case refusal != nil:
			// This refusal binds one digest, not the id, under which other contents can commit or have committed.
			err = fmt.Errorf("%w; only the contents of one attempt are finally refused: %s",
				s.describeUnknownID(idTime != 0, &progress), refusal.Reason)
		default:
			err = s.describeUnknownID(idTime != 0, &progress)
		}
		return err
	})
	return response, state, err
}

// readResponse reads the outcomes of a final request from its chain.
func readResponse(query *replica.Query, state replica.RequestState) (Response, error) {
	if index := query.GetProgress().AbandonedIndex; index != 0 && state.Scope == contract.Shared &&
		state.FirstIndex >= index {
		return Response{}, fmt.Errorf("%w: an offline recovery has abandoned the entries of the request; repeat it "+
			"after the company's restore", ErrUnavailable)
	}
	if state.Count+state.LinkedCount > 1 {
		release, err := query.AcquireOutcomeSlot()
		if err != nil {
			return Response{}, err
		}
		defer release()
	}
	outcomes, err := readOutcomes(query, state.Scope, state.FirstIndex, state.Count)
	if state.IsTransferAbandoned() {
		outcomes = []ledger.Outcome{lostTransferOutcome}
	}
	response := makeResponse(state, outcomes, new(query.GetProgress()))
	if err == nil && state.LinkedCount > 0 {
		err = addLinkedOutcomes(query, state, &response)
	}
	return response, err
}

func readOutcomes(query *replica.Query, scope contract.Scope, firstIndex uint64, count int) ([]ledger.Outcome, error) {
	var list lane.OutcomeList
	for len(list.Outcomes) < count {
		index := firstIndex + uint64(len(list.Outcomes))
		entries, err := query.ReadEntries(scope, index, count-len(list.Outcomes))
		if err != nil {
			return nil, err
		}
		if len(entries) == 0 {
			return nil, fmt.Errorf("%w: index %d", replica.ErrNoEntry, index)
		}
		for offset := range entries {
			list.Add(&entries[offset])
		}
	}
	return list.Outcomes, nil
}

// describeUnknownID calls a repetition safe only if the id cannot have been forgotten.
func (s *Service) describeUnknownID(isDated bool, progress *replica.Progress) error {
	switch {
	case !isDated:
		return fmt.Errorf("%w; the request may still arrive, but the id is not a UUIDv7, so a private write under it "+
			"may also have committed over %s ago, and would then run again",
			ErrRequestNotFound, s.options.RequestWindow)
	case len(progress.GenerationStarts) > 1:
		return fmt.Errorf("%w; the request may still arrive, and a shared write that was sent before the company's "+
			"restore from a backup may have committed", ErrRequestNotFound)
	}
	return fmt.Errorf("%w; the request may still arrive, and repeating it under its id is safe", ErrRequestNotFound)
}

// NewRequestID returns the id for a request that has none. It has not expired, even if the node's clock is behind.
func (s *Service) NewRequestID() string {
	minTime := getMinIDTime(s.GetProgress(), s.options.RequestWindow)
	return requestid.New(time.UnixMilli(max(time.Now().UnixMilli(), minTime)))
}

// getMinIDTime returns a date, in Unix milliseconds, that leaves a new id at least half of window.
func getMinIDTime(progress *replica.Progress, window time.Duration) int64 {
	return progress.ForgottenIDTime + window.Milliseconds()/2
}

// ExpiredError is the ErrRequestExpired of a submitted request.
type ExpiredError struct {
	// MinIDTime is the earliest date, in Unix milliseconds, that the client should give its next ids.
	MinIDTime int64
}

func (e ExpiredError) Error() string {
	if time.UnixMilli(e.MinIDTime).UTC().Year() == 1970 { // No dated id is forgotten.
		return fmt.Sprintf("%s; give new requests UUIDv7 ids of the present time", ErrRequestExpired)
	}
	return fmt.Sprintf("%s; date new ids %s or later", ErrRequestExpired,
		time.UnixMilli(e.MinIDTime).UTC().Format(time.RFC3339))
}

func (ExpiredError) Unwrap() error { return ErrRequestExpired }
