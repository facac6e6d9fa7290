package agent

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/network/link"
)

// An origin keeps at most this much of its control sequence signed and unapplied, and at least one batch. That bounds
// the bytes that its own votes wait for.
const (
	controlWindowBatchCount = 64
	controlWindowBytes      = 16 << 10
)

func (s *batchSender) isControlWindowFull() bool {
	byteCount := 0
	for _, batch := range s.ownControl {
		byteCount += len(batch.Body)
	}
	return len(s.ownControl) >= controlWindowBatchCount || byteCount >= controlWindowBytes
}

// sendControlBatches uses link.Control, so that the batches pass the ordinary ones in the link's queue.
func (s *batchSender) sendControlBatches(recipient *peer) {
	for _, batch := range s.ownControl {
		if needsBatch(recipient, batch) {
			s.sendBatch(recipient, link.Control, batch)
			s.controlSentAt[recipient.index] = s.now
		}
	}
}

// resendLostControlBatches has the unacknowledged control batches sent again, if all were sent before deadline.
func (s *batchSender) resendLostControlBatches(member int, deadline time.Duration) {
	if s.controlSentAt[member] >= deadline {
		return
	}
	for _, batch := range s.ownControl {
		batch.sentTo.remove(member)
	}
}

func (s *batchSender) markControlApplied(number uint64) {
	s.ownControl = slices.DeleteFunc(s.ownControl, func(batch *pooledBatch) bool { return batch.Number <= number })
}
