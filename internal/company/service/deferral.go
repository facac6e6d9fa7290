package service

import (
	"context"
	"fmt"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

// ComputeDigest returns the digest of the request's Transactions.
func (r *Request) ComputeDigest() replica.RequestDigest {
	_, digest := replica.Request{}.Encode(r.Transactions)
	return digest
}

// ValidateRequest returns the ErrInvalid with which Submit would refuse request at present, or nil.
func (s *Service) ValidateRequest(request Request) error {
	if _, err := validateRequest(s.options.Contracts, s.GetProgress(), request); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

// DeferRequest asks the leader to log the shared request as a replica.DeferredRequest, unless its id is known. The
// message may be lost. After an error, none was sent.
func (s *Service) DeferRequest(request Request) error {
	progress := s.GetProgress()
	if err := s.ValidateRequest(request); err != nil {
		return err
	}
	if s.options.CheckWritable != nil {
		if err := s.options.CheckWritable(); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), minArchiveTimeout)
	defer cancel()
	coldRows, err := s.coldRows.readRequestRows(ctx, &request)
	if err != nil {
		return err
	}
	header := replica.Request{
		Scope: contract.Shared, Key: replica.NewRequestKey(request.ID), ExpiryBucket: progress.OpenExpiryBucket,
		Credential: request.Credential, ColdRows: coldRows,
	}
	id := deferralKey{key: header.Key, digest: request.ComputeDigest()}
	return s.sendDeferralRecord(id, header.EncodeDeferred(request.Transactions, request.HasLinkedWrites))
}

// DiscardDeferredRequest asks the leader to undo DeferRequest, and to store cause for GetRequest. The message may be
// lost.
func (s *Service) DiscardDeferredRequest(request Request, cause error) error {
	refusal := newRefusal(replica.NewRequestKey(request.ID), request.ComputeDigest(), cause)
	record, err := s.coldRows.encodeRefusal(refusal)
	if err != nil {
		return err
	}
	return s.sendDeferralRecord(deferralKey{refusal.Key, refusal.Digest, true}, record)
}

// deferralKey identifies the record of a DeferRequest, a DiscardDeferredRequest or a ProposeColdHead.
type deferralKey struct {
	key       replica.RequestKey
	digest    replica.RequestDigest
	isDiscard bool
}

// sendDeferralRecord sends nothing while an earlier copy may be on its way to the log.
func (s *Service) sendDeferralRecord(id deferralKey, record []byte) error {
	s.mutex.Lock()
	leader, table := s.core.Leader, &s.core.deliveries
	if leader == "" {
		s.mutex.Unlock()
		return fmt.Errorf("%w: the company has no leader", ErrUnavailable)
	}
	if table.deferrals[id] != nil {
		s.mutex.Unlock()
		return nil
	}
	started := table.startDelivery(s.getTime())
	started.isRetained, table.deferrals[id] = true, started
	s.unlockAndAnswer()
	s.options.Send(leader, Message{ID: started.messageID, Records: record})
	return nil
}

// IsLeader reports whether this node leads its company.
func (s *Service) IsLeader() bool { return s.GetView().Leader == s.options.NodeName }
