package custody

import (
	"errors"
	"math"
)

// MaxForecastReadCount limits the entries that one Forecast reads, including those that it reads again.
const MaxForecastReadCount = 20 * MaxScannedEntryCount

// ErrForecastTooLong means that the operations of a Forecast need more than MaxForecastReadCount reads.
var ErrForecastTooLong = errors.New("the request depends on too many entries of its containers' histories")

// historyCache holds what a Forecast has derived from histories. A movement in the present custody and a remark leave
// it valid, so any number of them costs one read of the history.
type historyCache struct {
	// earliestTimes holds the results of HistoryReader.FindEarliestTime by container.
	earliestTimes map[string]cachedEarliestTime
	// eventTimeBounds holds the results of findEventTimeBound by container, which later entries only extend.
	eventTimeBounds map[string]eventTimeBound
	// Only the last projection is kept, which bounds the memory.
	lastProjection cachedProjection
	// disclosures is indexed by the container number, because a request can alternate between containers.
	disclosures map[string]*DisclosureSearch
}

type cachedEarliestTime struct {
	unixMilli int64
	err       error
}

type cachedProjection struct {
	number string
	// coveredTime is the earliest unixMilli for which projectTenures would read no older entry.
	coveredTime int64
	projection  *Projection
	err         error
}

// invalidate drops what the committed prediction can have changed.
func (c *historyCache) invalidate(prediction *Prediction) {
	if prediction.keepsTenures {
		return
	}
	delete(c.earliestTimes, prediction.number)
	if c.lastProjection.number == prediction.number {
		c.lastProjection = cachedProjection{}
	}
}

// FindEarliestTime is HistoryReader.FindEarliestTime, with a cache.
func (f *Forecast) FindEarliestTime(container *Container, isReversal bool) (int64, error) {
	if isReversal {
		return f.HistoryReader.FindEarliestTime(container, true)
	}
	cached, found := f.cache.earliestTimes[container.Number]
	if !found {
		cached.unixMilli, cached.err = f.loadEarliestTime(container)
		f.cache.earliestTimes[container.Number] = cached
	}
	return cached.unixMilli, cached.err
}

// projectTenures returns a Projection of the present custody, and of all that can include the event time unixMilli. It
// may lack the forecast's remarks, and its movements in the present custody. It has no encrypted details.
func (f *Forecast) projectTenures(container *Container, unixMilli int64) (*Projection, error) {
	unixMilli -= MaxClockSkew.Milliseconds()
	cached := &f.cache.lastProjection
	if cached.number == container.Number && cached.coveredTime <= unixMilli {
		return cached.projection, cached.err
	}
	*cached = cachedProjection{number: container.Number, coveredTime: math.MinInt64}
	coversTime, maxCorrectedTime := newTenureSearch(unixMilli, 0), int64(0)
	isOldest := func(entry *HistoryEntry) bool {
		if entry.Operation.Kind == KindCorrect {
			maxCorrectedTime = max(maxCorrectedTime, entry.Operation.Event.Time.UnixMilli)
		}
		isCovered := coversTime(entry)
		if isCovered {
			cached.coveredTime = min(max(entry.Time, maxCorrectedTime), unixMilli)
		}
		return isCovered
	}
	public := f.getPublicReader()
	cached.projection, cached.err = public.project(container.Number, container.LastIndex, math.MaxInt64, isOldest)
	return cached.projection, cached.err
}
