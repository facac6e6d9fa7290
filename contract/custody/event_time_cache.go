package custody

import (
	"slices"
	"strings"
	"sync"

	"github.com/nerova-freight/ledger/consortium"
)

const (
	// maxCachedContainerCount limits an EventTimeCache. Past it, the cache is cleared.
	maxCachedContainerCount = 1 << 16
	// maxBoundReadCount limits the entries that one call of findEventTimeBound reads.
	maxBoundReadCount = 8192
)

// EventTimeCache remembers upper bounds of the event times in containers' histories, so that the check of a new report
// reads only the entries since the previous check. It must not be used on a ledger with entries of rule version 1,
// whose event times have no limit. The zero value is ready, and it is safe for concurrent use.
type EventTimeCache struct {
	mutex  sync.Mutex
	bounds map[string]eventTimeBound
}

// eventTimeBound states that no entry of a history up to lastIndex has an event time after unixMilli.
type eventTimeBound struct {
	lastIndex uint64
	unixMilli int64
}

func (c *EventTimeCache) getBound(number string) eventTimeBound {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.bounds[number]
}

func (c *EventTimeCache) setBound(number string, bound eventTimeBound) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.bounds == nil || len(c.bounds) == maxCachedContainerCount {
		c.bounds = map[string]eventTimeBound{}
	}
	c.bounds[strings.Clone(number)] = bound
}

// isLatestEventTime reports whether eventTime is known to follow every event time in the history of container.
func (f *Forecast) isLatestEventTime(container *Container, eventTime int64) (bool, error) {
	// Earlier entries can have later commit times than those after a time correction.
	mayPrecede := func(correction consortium.TimeCorrection) bool {
		return eventTime <= correction.From+MaxClockSkew.Milliseconds()
	}
	if f.EventTimes == nil || IsForecastIndex(container.LastIndex) ||
		slices.ContainsFunc(f.Clock.Config.TimeCorrections, mayPrecede) {
		return false, nil
	}
	bound, err := f.findEventTimeBound(container, eventTime)
	return err == nil && bound < eventTime, err
}

// findEventTimeBound returns an upper bound of the event times in the history of container. It decrypts nothing, and
// stops at an entry that committed too early for eventTime.
func (f *Forecast) findEventTimeBound(container *Container, eventTime int64) (int64, error) {
	cached, bound := f.EventTimes.getBound(container.Number), eventTimeBound{lastIndex: container.LastIndex}
	if cached.lastIndex == bound.lastIndex {
		return cached.unixMilli, nil
	}
	readCount := 0
	err := HistoryAll.Walk(f.ReadEntry, container.Number, container.LastIndex, func(entry HistoryEntry) bool {
		bound.unixMilli = max(bound.unixMilli, entry.Operation.Event.Time.UnixMilli)
		readCount++
		switch maxEarlierTime := entry.Time + MaxClockSkew.Milliseconds(); {
		case entry.Output.PreviousIndex == cached.lastIndex:
			bound.unixMilli = max(bound.unixMilli, cached.unixMilli)
		case maxEarlierTime < eventTime || readCount == maxBoundReadCount:
			bound.unixMilli = max(bound.unixMilli, maxEarlierTime)
		default:
			return true
		}
		return false
	})
	// Containers with few recent entries would displace the busy ones.
	const minCachedReadCount = 4
	if err == nil && (cached.lastIndex > 0 || readCount >= minCachedReadCount) {
		f.EventTimes.setBound(container.Number, bound)
	}
	return bound.unixMilli, err
}

// hasDatedCustody reports whether the present custody began with an entry that has an event time. FindEarliestTime
// then returns at most the latest event time in the history.
func (f *Forecast) hasDatedCustody(container *Container) (bool, error) {
	holderChange, err := readHistoryEntry(f.ReadEntry, container.Number, container.HolderIndex)
	return err == nil && !container.IsAfterReversal() && holderChange.Operation.Event.Time.UnixMilli != 0, err
}
