package service

import (
	"context"
	"fmt"

	"github.com/google/uuid"

	"github.com/nerova-freight/ledger/internal/company/replica"
)

// ErrBatchNotCertified is the timeout of SendEmptyBatch.
var ErrBatchNotCertified = fmt.Errorf("%w: the consortium did not certify an empty batch in time", ErrUnavailable)

// SendEmptyBatch publishes an anchor in a batch with no transactions, and waits for it for at most CertificateTimeout.
// Its slot gets a certificate, and can open a point of the state commitment.
func (s *Service) SendEmptyBatch(ctx context.Context) error {
	response, err := s.SubmitAndWait(ctx, Request{ID: uuid.NewString(), IsAnchorOnly: true}, CertificateTimeout)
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
