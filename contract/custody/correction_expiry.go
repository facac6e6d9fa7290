package custody

import (
	"bytes"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody/horizon"
	"github.com/nerova-freight/ledger/contract/custody/rowqueue"
)

// queueForExpiry adds the proposal of this entry to the queue under expiryQueuePrefix, from rule version 3 on, and
// deletes the oldest proposals if they have ended. All have one lifetime, so they expire in the order of the queue.
func (e *execution) queueForExpiry() {
	if !e.isVersion3 {
		return
	}
	e.getExpiryQueue().Push(codec.AppendUint(nil, e.Index), func(oldest *codec.Reader) bool {
		correction := e.loadCorrection(readQueuedIndex(oldest))
		if correction.Index == 0 {
			return true
		}
		hasEnded := e.getClock().hasPassed(correction.Index, correction.Expiry, CorrectionLifetime)
		if hasEnded {
			e.deleteCorrection(&correction)
		}
		return hasEnded
	})
}

func (e *execution) getExpiryQueue() rowqueue.Queue {
	return rowqueue.Queue{State: e.State, Prefix: expiryQueuePrefix}
}

func readQueuedIndex(element *codec.Reader) uint64 {
	index := element.ReadUint()
	contract.FailOnCorruptState(element.Finish())
	return index
}

// isQueuedForExpiry reports whether the open proposal at index is in the queue, and so of rule version 3 or later.
func (e *execution) isQueuedForExpiry(index uint64) bool {
	if e.isPrediction() && e.isVersion6 {
		return true // A view lacks the queue, and the node sets IsDepartureChecked for an earlier proposal.
	}
	oldest := e.getExpiryQueue().OpenOldest()
	return oldest != nil && readQueuedIndex(oldest) <= index
}

// putEntryRow writes a row that describes the earlier entry at index. From rule version 6 on, it expires at the
// horizon.
func (e *execution) putEntryRow(index uint64, key, value []byte) {
	if e.isVersion6 && !e.isPrediction() {
		if _, exists := e.State.Get(key); !exists {
			horizon.AddRow(e.Context, index, key, func(expiredIndex uint64, expiredKey []byte) {
				if suffix, isReceivedKey := bytes.CutPrefix(expiredKey, []byte(receivedKeysPrefix)); isReceivedKey {
					e.markExpiredKeys(expiredIndex, suffix)
				}
			})
		}
	}
	e.State.Put(key, value)
}

// checkEditable rejects an edit of the entry at index if that is withdrawn, or may have lost the rows of its edits.
func (e *execution) checkEditable(index uint64) contract.Outcome {
	// The container's row shows that its latest transfer stands.
	isLatestTransfer := index == e.container.TransferIndex && e.operation.Kind == KindCorrect
	if e.isVersion6 && !isLatestTransfer && index != 0 && index <= horizon.LoadClosedIndex(e.State) {
		return contract.Reject(CodeNotCorrectable, "%s is older than the edit horizon; describe the change in a remark",
			e.getPosition(index))
	}
	return e.checkNotWithdrawn(index)
}
