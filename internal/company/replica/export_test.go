package replica

import (
	"errors"
	"runtime"

	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/storage"
)

// WaitUntilApplyWaits returns once the driver has asked for the write lock that a query blocks.
func (r *Replica) WaitUntilApplyWaits() {
	for r.stateMutex.TryRLock() {
		r.stateMutex.RUnlock()
		runtime.Gosched()
	}
}

// SetFlushDemand replaces the flush demand that an executed task reports.
func (t *SharedTask) SetFlushDemand(demand float64) { t.flushDemand = demand }

// RetireKeys writes the row with which a restore before ruleVersion5 retired the company's signing key.
func (r *Replica) RetireKeys() {
	key := r.keyring.Config.GetMember(r.options.Company).SigningKey
	r.writer.State.Put(append([]byte{tableRetiredKeys}, key...), nil)
}

// FlushWithParticipantRowsInMetadata flushes both lanes as release 0.5.0 did. All blocks must have been executed.
func (r *Replica) FlushWithParticipantRowsInMetadata() error {
	if err := r.BeginFlush()(); err != nil {
		return err
	}
	shared := r.storage.GetLane(storage.SharedChain).BeginFlush(sharedlane.AppendPosition([]byte{2}, &r.shared.position))
	return storage.CommitFlushes(shared, r.writer.BeginFlush(r.encodeMetadata(nil)))
}

// ReencodeMetadata decodes and encodes data. It also returns the count of refusal rows, and of refusals in the outbox.
func (r *Replica) ReencodeMetadata(data []byte) (encoded []byte, rowCount uint64, queuedCount int, _ error) {
	stored, err := r.decodeMetadata(data)
	if err != nil {
		return nil, 0, 0, err
	}
	decoded := &Replica{id: r.id, options: r.options, metadata: stored.metadata}
	return decoded.encodeMetadata(nil), stored.refusalRowCount, len(stored.outbox.refusals), nil
}

// ScanRecordsInSteps scans the records, and resumes after every two deleted rows as the next page of a list does.
func (q *Query) ScanRecordsInSteps(start, end []byte, visit func(key, value []byte) bool) error {
	for {
		err := q.getLimitedScan(records.Name, 2)(start, end, visit)
		limitErr, isLimited := errors.AsType[records.ScanLimitError](err)
		if !isLimited {
			return err
		}
		start = append([]byte(limitErr.LastKey), 0)
	}
}
