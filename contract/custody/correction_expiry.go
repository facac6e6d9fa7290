package custody

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
)

// expiredPerProposal exceeds 1, so that the expiry queue shrinks while it starts with ended proposals.
const expiredPerProposal = 2

// queueForExpiry adds the proposal of this entry to the queue under expiryQueuePrefix, from rule version 3 on, and
// deletes the oldest proposals if they have ended. All have one lifetime, so they expire in the order of the queue.
func (e *execution) queueForExpiry() {
	if !e.isVersion3 {
		return
	}
	head, tail := e.loadExpiryQueue()
	for end := min(head+expiredPerProposal, tail); head < end && e.deleteIfEnded(head); {
		head++
	}
	e.State.Put(encodeIndexKey(expiryQueuePrefix, tail), codec.AppendUint([]byte{rowFormat2}, e.Index))
	e.State.Put([]byte(expiryQueuePrefix), codec.AppendUint(codec.AppendUint([]byte{rowFormat2}, head), tail+1))
}

// loadExpiryQueue returns the first sequence number in use, and the next one.
func (e *execution) loadExpiryQueue() (head, tail uint64) {
	if value, found := e.State.Get([]byte(expiryQueuePrefix)); found {
		reader := codec.NewReader(value)
		reader.ReadVersion("expiry queue row", rowFormat2)
		head, tail = reader.ReadUint(), reader.ReadUint()
		contract.FailOnCorruptState(reader.Finish())
	}
	return head, tail
}

func (e *execution) loadQueuedIndex(sequenceNumber uint64) uint64 {
	reader := e.openValue(encodeIndexKey(expiryQueuePrefix, sequenceNumber))
	index := reader.ReadUint()
	contract.FailOnCorruptState(reader.Finish())
	return index
}

// isQueuedForExpiry reports whether the open proposal at index is in the queue, and so of rule version 3 or later.
func (e *execution) isQueuedForExpiry(index uint64) bool {
	head, tail := e.loadExpiryQueue()
	return head < tail && e.loadQueuedIndex(head) <= index
}

// deleteIfEnded removes the queue's element at sequenceNumber, and its proposal, unless that is still open.
func (e *execution) deleteIfEnded(sequenceNumber uint64) (isDeleted bool) {
	if correction := e.loadCorrection(e.loadQueuedIndex(sequenceNumber)); correction.Index != 0 {
		if !e.getClock().hasPassed(correction.Index, correction.Expiry, CorrectionLifetime) {
			return false
		}
		e.deleteCorrection(&correction)
	}
	e.State.Delete(encodeIndexKey(expiryQueuePrefix, sequenceNumber))
	return true
}
