package custody

import (
	"slices"

	"github.com/nerova-freight/ledger/contract"
)

// referenceIndex lists the entries of one container's history that can affect an earlier entry, so that a Forecast
// reads that history once for any number of subjects. It covers the entries after nextIndex, up to headIndex.
// MaxForecastReadCount bounds its size.
type referenceIndex struct {
	headIndex, nextIndex uint64
	isInHistory          map[uint64]bool
	// referrers holds the entries other than movements by their Output.Reference.
	referrers map[uint64][]uint64
	// withdrawals holds the annulments, the reversals, and the transfers that those reverse.
	withdrawals []uint64
}

func newReferenceIndex(headIndex uint64) *referenceIndex {
	return &referenceIndex{
		headIndex: headIndex, nextIndex: headIndex, isInHistory: map[uint64]bool{}, referrers: map[uint64][]uint64{},
	}
}

// addEntries adds the entries from startIndex back to firstIndex. It returns the newest entry that it has not read.
func (x *referenceIndex) addEntries(
	readEntry contract.EntryFunc, number string, startIndex, firstIndex uint64,
) (uint64, error) {
	for startIndex >= max(firstIndex, 1) {
		entry, err := readHistoryEntry(readEntry, number, startIndex)
		if err != nil {
			return startIndex, err
		}
		output := &entry.Output
		x.isInHistory[entry.Index] = true
		if output.Reference != 0 && entry.Operation.Kind != KindMovement {
			x.referrers[output.Reference] = append(x.referrers[output.Reference], entry.Index)
		}
		if output.Action == ActionReversed || output.Action == ActionAnnulled {
			x.withdrawals = append(x.withdrawals, entry.Index, output.Reference)
		}
		startIndex = output.PreviousIndex
	}
	return startIndex, nil
}

// loadReferenceIndex returns a referenceIndex of the history that ends at lastIndex, which covers firstIndex.
func (r *HistoryReader) loadReferenceIndex(number string, lastIndex, firstIndex uint64) (*referenceIndex, error) {
	cached := r.referenceIndexes[number]
	delete(r.referenceIndexes, number) // An error in the newer entries would leave a gap.
	var reachedIndex uint64
	var err error
	if cached != nil {
		if reachedIndex, err = cached.addEntries(r.ReadEntry, number, lastIndex, cached.headIndex+1); err != nil {
			return nil, err
		}
	}
	if cached == nil || reachedIndex != cached.headIndex {
		cached = newReferenceIndex(lastIndex)
	}
	r.referenceIndexes[number], cached.headIndex = cached, lastIndex
	cached.nextIndex, err = cached.addEntries(r.ReadEntry, number, cached.nextIndex, firstIndex)
	return cached, err
}

// walkSubjectEntries is HistoryAll.Walk from lastIndex, but can skip the entries that neither concern the one at
// subjectIndex nor can withdraw it, and those before it.
func (r *HistoryReader) walkSubjectEntries(
	readEntry contract.EntryFunc, number string, lastIndex, subjectIndex uint64, visit func(HistoryEntry) bool,
) error {
	if r.referenceIndexes == nil || lastIndex <= subjectIndex {
		return HistoryAll.Walk(readEntry, number, lastIndex, visit)
	}
	references, err := r.loadReferenceIndex(number, lastIndex, subjectIndex)
	if err != nil {
		return err
	}
	indexes := slices.Concat([]uint64{lastIndex, subjectIndex}, references.referrers[subjectIndex], references.withdrawals)
	slices.Sort(indexes)
	for _, index := range slices.Backward(slices.Compact(indexes)) {
		if index < subjectIndex || !references.isInHistory[index] {
			continue
		}
		if entry, err := readHistoryEntry(readEntry, number, index); err != nil || !visit(entry) {
			return err
		}
	}
	return nil
}
