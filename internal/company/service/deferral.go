package service

import (
	"fmt"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

// ComputeDigest returns the digest of the request's Transactions.
func (r *Request) ComputeDigest() replica.RequestDigest {
	_, digest := replica.Request{}.Encode(r.Transactions)
	return digest
}

// DeferRequest asks the leader to log the shared request as a replica.DeferredRequest, unless its id is known. The
// message may be lost. After an error, none was sent.
func (s *Service) DeferRequest(request Request) error {
	progress := s.GetProgress()
	if _, err := validateRequest(s.options.Contracts, request); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if s.options.CheckWritable != nil {
		if err := s.options.CheckWritable(); err != nil {
			return err
		}
	}
	header := replica.Request{
		Scope: contract.Shared, Key: replica.NewRequestKey(request.ID), ExpiryBucket: progress.OpenExpiryBucket,
		Credential: request.Credential,
	}
	return s.sendDeferralRecord(header.EncodeDeferred(request.Transactions, request.HasLinkedWrites))
}

// DiscardDeferredRequest asks the leader to undo DeferRequest. The message may be lost.
func (s *Service) DiscardDeferredRequest(request Request) error {
	return s.sendDeferralRecord(replica.EncodeDiscardRecord(replica.NewRequestKey(request.ID), request.ComputeDigest()))
}

func (s *Service) sendDeferralRecord(record []byte) error {
	leader := s.GetView().Leader
	if leader == "" || !s.GetProgress().Rules.AllowsDeferral() {
		return fmt.Errorf("%w: the company has no leader, or its rules of apply have no deferred requests", ErrUnavailable)
	}
	s.options.Send(leader, record)
	return nil
}

// IsLeader reports whether this node leads its company.
func (s *Service) IsLeader() bool { return s.GetView().Leader == s.options.NodeName }
