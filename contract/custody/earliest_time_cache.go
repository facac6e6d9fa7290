package custody

import "errors"

// EarliestTimeCache remembers results of HistoryReader.FindEarliestTime across Forecasts, so that a holder's movement
// reads only the entries since the previous one. The zero value is ready, and it is safe for concurrent use.
type EarliestTimeCache struct {
	ranges containerCache[earliestTimeRange]
}

// earliestTimeRange is the result for each history that ends at an index from firstIndex to lastIndex, while the
// configuration has correctionCount time corrections.
type earliestTimeRange struct {
	cachedEarliestTime
	firstIndex, lastIndex uint64
	correctionCount       int
}

// keepsEarliestTime reports whether the entry leaves the bound of the custody that began at holderIndex unchanged. That
// bound depends only on the holder changes, and on the movements of earlier custodies.
func (h *HistoryEntry) keepsEarliestTime(holderIndex uint64) bool {
	switch h.Output.Action {
	case ActionMoved:
		return h.GetEndingTransferIndex() == 0
	case ActionCorrected, ActionRetracted:
		return h.Output.Reference > holderIndex
	case ActionRemarked, ActionHeld, ActionReleased, ActionOffered, ActionRequested, ActionDeclined, ActionCancelled,
		ActionDisclosed, ActionExtended:
		return true
	default:
		return false
	}
}

// loadEarliestTime is HistoryReader.FindEarliestTime for the present custody, through f.EarliestTimes.
func (f *Forecast) loadEarliestTime(container *Container) (int64, error) {
	if f.EarliestTimes == nil {
		return f.HistoryReader.FindEarliestTime(container, false)
	}
	corrections := f.Clock.Config.TimeCorrections
	cached := f.EarliestTimes.ranges.getValue(container.Number)
	if cached.correctionCount != len(corrections) || cached.lastIndex < container.HolderIndex {
		cached = earliestTimeRange{correctionCount: len(corrections)}
	}
	// storedIndex is the last entry outside the forecast, or 0 if an operation of the forecast can change the result.
	storedIndex, err := f.skipKeepingEntries(container, container.LastIndex, firstForecastIndex-1)
	if IsForecastIndex(storedIndex) {
		storedIndex = 0
	}
	var reachedIndex uint64
	if err == nil && cached.lastIndex != 0 {
		reachedIndex, err = f.skipKeepingEntries(container, storedIndex, cached.lastIndex)
	}
	if err != nil {
		return 0, err
	}
	if reachedIndex == 0 || reachedIndex < cached.firstIndex || reachedIndex > cached.lastIndex {
		firstReadCount := f.readCount
		cached.unixMilli, cached.err = f.HistoryReader.FindEarliestTime(container, false)
		cached.firstIndex, cached.lastIndex = storedIndex, 0
		// Until an entry follows the last time correction, the times of the earlier ones depend on the present time.
		dependsOnClock := len(corrections) > 0 &&
			storedIndex <= f.Clock.GetLastCorrectedIndex(corrections[len(corrections)-1])
		if dependsOnClock || f.readCount-firstReadCount < minCachedReadCount ||
			(cached.err != nil && !errors.Is(cached.err, ErrHistoryTooLong)) {
			return cached.unixMilli, cached.err
		}
	}
	if storedIndex > cached.lastIndex {
		cached.lastIndex = storedIndex
		f.EarliestTimes.ranges.setValue(container.Number, cached)
	}
	return cached.unixMilli, cached.err
}

// skipKeepingEntries follows the history of container back from index. It returns the first entry that is not after
// lastIndex, that can change the earliest time, or that follows maxBoundReadCount reads.
func (f *Forecast) skipKeepingEntries(container *Container, index, lastIndex uint64) (uint64, error) {
	for readCount := 0; index > lastIndex && readCount < maxBoundReadCount; readCount++ {
		entry, err := readHistoryEntry(f.ReadEntry, container.Number, index)
		if err != nil || !entry.keepsEarliestTime(container.HolderIndex) {
			return index, err
		}
		index = entry.Output.PreviousIndex
	}
	return index, nil
}
