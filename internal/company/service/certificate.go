package service

import (
	"context"
	"fmt"

	"github.com/nerova-freight/ledger/internal/company/replica"
)

// ErrBatchNotCertified is the timeout of SendEmptyBatch.
var ErrBatchNotCertified = fmt.Errorf("%w: the consortium did not certify an empty batch in time", ErrUnavailable)

// NewEmptyRequest returns the request for a batch with no transactions. Its id is dated, because the company keeps an
// undated id of a shared request for good.
func (s *Service) NewEmptyRequest() Request { return Request{ID: s.NewRequestID(), IsAnchorOnly: true} }

// SendEmptyBatch publishes an anchor in a batch with no transactions, and waits for it for at most CertificateTimeout.
// Its slot gets a certificate, and can open a point of the state commitment.
func (s *Service) SendEmptyBatch(ctx context.Context) error {
	response, err := s.SubmitAndWait(ctx, s.NewEmptyRequest(), CertificateTimeout)
	if response.IsPending {
		return ErrBatchNotCertified
	}
	return err
}

// WaitForCertifiedSize returns once a committed certificate covers size entries of the shared chain.
func (s *Service) WaitForCertifiedSize(ctx context.Context, size uint64) error {
	_, err := s.WaitForProgress(ctx, func(progress *replica.Progress) bool { return progress.Certificate.Size >= size })
	return err
}
