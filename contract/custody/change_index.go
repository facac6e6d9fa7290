package custody

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/contract"
)

// commitChange commits an action that corrects or withdraws the entry at Output.Reference, and indexes that.
func (e *execution) commitChange(action Action) contract.Outcome {
	if e.hasVersion3() {
		key := binary.BigEndian.AppendUint64(encodeIndexKey(changePrefix, e.output.Reference), e.Index)
		e.State.Put(key, markerRow)
	}
	return e.commit(action)
}

// IsEvent reports whether the action reports something that happened, which later entries can only correct or withdraw.
func (a Action) IsEvent() bool {
	return a == ActionRegistered || a == ActionMoved || a == ActionRemarked || a.HasTwoParties()
}

// ReadSparseProjection returns a Projection of container number in which the records at indexes are final if their
// action is an event. It finds their changes under rule version 3 without reading the rest of the history.
func (r *HistoryReader) ReadSparseProjection(
	scan contract.ScanFunc, number string, indexes ...uint64,
) (*Projection, error) {
	needed := slices.Clone(indexes)
	for _, index := range indexes {
		err := scan.ScanPrefix(string(encodeIndexKey(changePrefix, index)), "", func(suffix, _ []byte) bool {
			needed = append(needed, binary.BigEndian.Uint64(suffix))
			return len(needed) <= MaxScannedEntryCount
		})
		if err != nil {
			return nil, err
		}
	}
	if len(needed) > MaxScannedEntryCount {
		return nil, fmt.Errorf("%w: it needs over %d corrections", ErrHistoryTooLong, MaxScannedEntryCount)
	}
	return r.projectWithReferences(number, nil, needed, math.MaxUint64)
}
