package custody

import (
	"cmp"
	"slices"
)

// A projection of the newest entries also has the older transfers that they refer to, but not the older entries that
// have withdrawn those transfers.

// lacksEntriesBetween reports whether the history has an entry between first and last that the projection has not.
func (p *Projection) lacksEntriesBetween(first, last *Record) bool {
	for last != nil && last.Index > first.Index && last.Output.PreviousIndex < last.Index {
		last = p.FindRecord(last.Output.PreviousIndex)
	}
	return last == nil
}

// addEarlierWithdrawals returns projection with the annulments and reversals before firstIndex that can have withdrawn
// the ending transfers of its late movements. It examines at most MaxScannedEntryCount holder changes.
func (r *HistoryReader) addEarlierWithdrawals(
	projection *Projection, container *Container, firstIndex uint64,
) (*Projection, error) {
	oldestIndex, isEndingTransfer := firstIndex, map[uint64]bool{}
	for position := range projection.Records {
		record := &projection.Records[position]
		if index := record.GetEndingTransferIndex(); index != 0 && index < firstIndex && record.Index >= firstIndex {
			oldestIndex, isEndingTransfer[index] = min(oldestIndex, index), true
		}
	}
	if len(isEndingTransfer) == 0 {
		return projection, nil
	}
	var entries []HistoryEntry
	var openErr error
	readCount := 0
	err := HistoryHolderChanges.Walk(r.ReadEntry, container.Number, container.HolderIndex, func(entry HistoryEntry) bool {
		output := &entry.Output
		mayWithdraw := output.Action == ActionAnnulled ||
			(output.Action == ActionReversed && isEndingTransfer[output.Reference])
		// For a feed, HolderIndex can follow LastIndex.
		if mayWithdraw && entry.Index <= container.LastIndex && projection.FindRecord(entry.Index) == nil {
			openErr = r.openEntry(&entry)
			entries = append(entries, entry)
		}
		readCount++
		return openErr == nil && output.PreviousHolderIndex > oldestIndex && readCount < MaxScannedEntryCount
	})
	if err = cmp.Or(err, openErr); err != nil || len(entries) == 0 {
		return projection, err
	}
	byteCount := projection.ByteCount + len(entries)*projectedEntryBytes
	for position := range projection.Records {
		entries = append(entries, projection.Records[position].HistoryEntry)
	}
	slices.SortFunc(entries, func(a, b HistoryEntry) int { return cmp.Compare(a.Index, b.Index) })
	projection = Project(entries, r.Clock)
	projection.ByteCount = byteCount
	return projection, nil
}
