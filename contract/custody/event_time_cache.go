package custody

import "math"

// EventTimeCache remembers upper bounds of the event times in containers' histories, so that the check of a new report
// reads only the entries since the previous check. It must not be used on a ledger with entries of rule version 1,
// whose event times have no limit. The zero value is ready, and it is safe for concurrent use.
type EventTimeCache struct {
	bounds containerCache[eventTimeBound]
}

// eventTimeBound states that no entry of a history up to lastIndex has an event time after unixMilli.
type eventTimeBound struct {
	lastIndex uint64
	unixMilli int64
}

// newEventTimeSearch returns an isOldest function that stops at an entry before which no event time reaches eventTime.
func (f *Forecast) newEventTimeSearch(eventTime int64) func(*HistoryEntry) bool {
	isBeforeReturn, coversReturn := newTenureSearch(math.MaxInt64, 2), f.EventTimes != nil
	return func(entry *HistoryEntry) bool {
		// Rule version 1 did not limit event times, so a ledger with such entries is searched through a return at least.
		coversReturn = coversReturn || isBeforeReturn(entry)
		return coversReturn && f.getMaxEarlierTime(entry) < eventTime
	}
}

// getMaxEarlierTime returns an upper bound of the event times before entry in its history.
func (f *Forecast) getMaxEarlierTime(entry *HistoryEntry) int64 {
	return min(f.getMaxTimeBefore(entry.Index, entry.Time), f.findMaxArchivedTime(entry.Output.PreviousIndex))
}

// getMaxTimeBefore returns an upper bound of the event times before the entry at index, which has commitTime. The
// entries before a time correction can have later commit times than those after it.
func (f *Forecast) getMaxTimeBefore(index uint64, commitTime int64) int64 {
	for _, correction := range f.Clock.Config.TimeCorrections {
		if correction.Index < index {
			commitTime = max(commitTime, correction.From)
		}
	}
	return commitTime + MaxClockSkew.Milliseconds()
}

// findMaxArchivedTime returns an upper bound of the event times up to the entry at index, without reading that. It
// returns math.MaxInt64 unless the entry is archived.
func (f *Forecast) findMaxArchivedTime(index uint64) int64 {
	if f.FindLocalSuccessor == nil || f.EventTimes == nil || index == 0 {
		return math.MaxInt64
	}
	successorIndex, commitTime := f.FindLocalSuccessor(index)
	if successorIndex == 0 {
		return math.MaxInt64
	}
	return f.getMaxTimeBefore(successorIndex, commitTime)
}

// isLatestEventTime reports whether eventTime is known to follow every event time in the history of container.
func (f *Forecast) isLatestEventTime(container *Container, eventTime int64) (bool, error) {
	bound, err := f.findEventTimeBound(container, eventTime)
	return err == nil && bound < eventTime, err
}

// findEventTimeBound returns an upper bound of the event times in the history of container. It decrypts nothing, and
// stops at an entry that committed too early for eventTime.
func (f *Forecast) findEventTimeBound(container *Container, eventTime int64) (int64, error) {
	cached, isCached := f.cache.eventTimeBounds[container.Number]
	if !isCached && f.EventTimes != nil {
		cached = f.EventTimes.bounds.getValue(container.Number)
	}
	bound := eventTimeBound{lastIndex: container.LastIndex}
	if cached.lastIndex == bound.lastIndex {
		return cached.unixMilli, nil
	}
	if maxTime := f.findMaxArchivedTime(container.LastIndex); maxTime < eventTime {
		return maxTime, nil
	}
	readCount, isOldest := 0, f.newEventTimeSearch(eventTime)
	err := HistoryAll.Walk(f.ReadEntry, container.Number, container.LastIndex, func(entry HistoryEntry) bool {
		bound.unixMilli = max(bound.unixMilli, entry.Operation.Event.Time.UnixMilli)
		readCount++
		switch {
		case entry.Output.PreviousIndex == cached.lastIndex:
			bound.unixMilli = max(bound.unixMilli, cached.unixMilli)
		case isOldest(&entry) || readCount == maxBoundReadCount:
			bound.unixMilli = max(bound.unixMilli, f.getMaxEarlierTime(&entry))
		default:
			return true
		}
		return false
	})
	if err != nil {
		return 0, err
	}
	f.cache.eventTimeBounds[container.Number] = bound
	if f.EventTimes != nil && !IsForecastIndex(bound.lastIndex) &&
		(cached.lastIndex > 0 || readCount >= minCachedReadCount) {
		f.EventTimes.bounds.setValue(container.Number, bound)
	}
	return bound.unixMilli, nil
}

// hasDatedCustody reports whether the present custody began with an entry that has an event time. FindEarliestTime
// then returns at most the latest event time in the history.
func (f *Forecast) hasDatedCustody(container *Container) (bool, error) {
	holderChange, err := readHistoryEntry(f.ReadEntry, container.Number, container.HolderIndex)
	return err == nil && !container.IsAfterReversal() && holderChange.Operation.Event.Time.UnixMilli != 0, err
}
