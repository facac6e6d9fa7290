package audit

import (
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

// One goroutine verifies signatureGroupCount batches, or fewer with signatureGroupBytes.
const (
	signatureGroupCount = 128
	signatureGroupBytes = 1 << 20
)

type signedBatch struct {
	ledger.Batch
	keyring         *consortium.Keyring
	slot, lastIndex uint64
}

// signatureChecker verifies the signatures of batches in the background.
type signatureChecker struct {
	workers      errgroup.Group
	pending      []signedBatch
	pendingBytes int
}

func newSignatureChecker() *signatureChecker {
	checker := &signatureChecker{}
	checker.workers.SetLimit(runtime.GOMAXPROCS(0))
	return checker
}

func (s *signatureChecker) addBatch(batch signedBatch) {
	s.pending, s.pendingBytes = append(s.pending, batch), s.pendingBytes+len(batch.Body)
	if len(s.pending) == signatureGroupCount || s.pendingBytes >= signatureGroupBytes {
		s.startGroup()
	}
}

func (s *signatureChecker) startGroup() {
	batches := s.pending
	s.pending, s.pendingBytes = make([]signedBatch, 0, signatureGroupCount), 0
	s.workers.Go(func() error {
		for _, batch := range batches {
			if config := batch.keyring.Config; !batch.Verify(batch.keyring) &&
				!config.Participants.Verify(batch.keyring.ID, batch.Origin, batch.ComputeStatement(config), batch.Signature) {
				return newEntryViolation(storage.SharedChain, batch.lastIndex,
					"batch %d of %q in slot %d does not match its signature", batch.Number, batch.Origin, batch.slot)
			}
		}
		return nil
	})
}

// waitForViolation returns a Violation if any batch has an invalid signature.
func (s *signatureChecker) waitForViolation() error {
	s.startGroup()
	return s.workers.Wait()
}
