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
	// edits holds the entries for which isEdit is true.
	edits []uint64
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
		if output.Action.isEdit() {
			x.edits = append(x.edits, entry.Index)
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

// walkEditEntries is HistoryAll.Walk from lastIndex, but can skip each entry that is no edit, is not in indexes, refers
// to none of those, and is not the reference of a visited entry. indexes must not be empty.
func (r *HistoryReader) walkEditEntries(
	readEntry contract.EntryFunc, number string, lastIndex uint64, indexes []uint64, visit func(HistoryEntry) bool,
) error {
	if r.referenceIndexes == nil {
		return HistoryAll.Walk(readEntry, number, lastIndex, visit)
	}
	firstIndex := slices.Min(indexes)
	references, err := r.loadReferenceIndex(number, lastIndex, firstIndex)
	if err != nil {
		return err
	}
	pending := slices.Concat(indexes, references.edits)
	for _, index := range indexes {
		pending = append(pending, references.referrers[index]...)
	}
	slices.Sort(pending)
	pending = slices.Compact(pending)
	for references.isInHistory[firstIndex] && lastIndex >= firstIndex {
		index := pending[len(pending)-1]
		if pending = pending[:len(pending)-1]; index > lastIndex || !references.isInHistory[index] {
			continue
		}
		entry, err := readHistoryEntry(readEntry, number, index)
		if err != nil || !visit(entry) {
			return err
		}
		for _, reference := range []uint64{entry.Operation.Reference, entry.Output.Reference} {
			if position, found := slices.BinarySearch(pending, reference); !found {
				pending = slices.Insert(pending, position, reference)
			}
		}
		lastIndex = entry.Output.PreviousIndex
	}
	return HistoryAll.Walk(readEntry, number, lastIndex, visit)
}
