package custody

import (
	"cmp"
	"fmt"
	"maps"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

// firstForecastIndex exceeds the index of every real entry, and fits a row of the container table.
const firstForecastIndex = 1 << 46

// IsForecastIndex reports whether index names an operation of a Forecast, which has no entry yet.
func IsForecastIndex(index uint64) bool { return index >= firstForecastIndex }

// Forecast runs the operations of one request in memory. Unlike a DryRun, it reads only the entries that they name.
type Forecast struct {
	// HistoryReader also reads the operations that Apply has committed.
	HistoryReader
	// EventTimes, unless nil, spares FindStaleBound the entries that an earlier Forecast has read.
	EventTimes *EventTimeCache
	// EarliestTimes, unless nil, does the same for FindEarliestTime.
	EarliestTimes *EarliestTimeCache
	// FindLocalSuccessor, unless nil, spares FindStaleBound the archived entries that committed too early for an event
	// time. It returns zeros if the entry at index is local, and otherwise the first later entry that is.
	FindLocalSuccessor func(index uint64) (successorIndex uint64, commitTime int64)
	state              bufferedState
	entries            map[uint64]ledger.Entry
	// nextIndex is the forecast index of the next operation.
	nextIndex uint64
	cache     historyCache
	readCount int
}

// StartForecast returns a Forecast on state.
func (r *HistoryReader) StartForecast(state contract.Reader) *Forecast {
	f := &Forecast{HistoryReader: *r, state: bufferedState{state, map[string][]byte{}}}
	f.entries, f.nextIndex = map[uint64]ledger.Entry{}, firstForecastIndex
	f.referenceIndexes, f.cache.disclosures = map[string]*referenceIndex{}, map[string]*DisclosureSearch{}
	f.cache.earliestTimes, f.cache.eventTimeBounds = map[string]cachedEarliestTime{}, map[string]eventTimeBound{}
	f.ReadEntry = func(index uint64) (ledger.Entry, error) {
		if f.readCount++; f.readCount > MaxForecastReadCount {
			return ledger.Entry{}, fmt.Errorf("%w: the limit is %d reads", ErrForecastTooLong, MaxForecastReadCount)
		}
		if entry, found := f.entries[index]; found {
			return entry, nil
		}
		return r.ReadEntry(index)
	}
	return f
}

// SkipTo makes the next operation the request's transaction at offset, which must not precede an applied one.
func (f *Forecast) SkipTo(offset int) { f.nextIndex = firstForecastIndex + uint64(offset) }

// GetDistance returns the number of transactions from the forecast's entry at index to the next operation.
func (f *Forecast) GetDistance(index uint64) uint64 { return f.nextIndex - index }

// GetContainer returns the container number after the operations so far.
func (f *Forecast) GetContainer(number string) (Container, error) {
	container, _, err := GetContainer(f.state, number)
	if err != nil {
		return container, fmt.Errorf("%w: %w", ErrInconsistentRead, err)
	}
	return container, nil
}

// Prediction is the result of one operation in a Forecast.
type Prediction struct {
	// Output is zero if the operation is rejected, and Code is empty otherwise.
	Output Output
	Code   string

	number string
	// keepsTenures means that the operation is a remark, or a movement in the present custody.
	keepsTenures bool
	entry        ledger.Entry
	changes      map[string][]byte
}

// IsCommitted reports whether the operation commits.
func (p *Prediction) IsCommitted() bool { return p.Output.Action != 0 }

// Predict runs operation, whose details are in plain text, as the next transaction of origin. It changes nothing.
func (f *Forecast) Predict(origin string, operation *Operation) (Prediction, error) {
	payload, err := operation.Encode()
	if err != nil {
		return Prediction{}, err
	}
	var readErr error
	// The contract rejects the zero entry, as it does a proof of one that is not in the container's history.
	readEntry := func(index uint64) HistoryEntry {
		var stored ledger.Entry
		if len(operation.Proof) > 0 {
			stored, readErr = f.ReadEntry(index)
		}
		entry, err := DecodeHistoryEntry(index, &stored)
		if err != nil || entry.Operation.Container != operation.Container || entry.Output.IsExcessRemark {
			return HistoryEntry{}
		}
		return entry
	}
	outcome, changes, err := f.state.runPayload(&contract.Context{
		Origin: origin, Index: f.nextIndex, Time: f.Clock.Time, Config: f.Clock.Config,
		Host: dryRunHost{readEntry: readEntry},
	}, payload)
	if err := cmp.Or(readErr, err); err != nil || !outcome.IsCommitted() {
		return Prediction{Code: outcome.Code}, err
	}
	output, err := DecodeOutput(outcome.Output)
	isTimelyMovement := operation.Kind == KindMovement && operation.Reference == 0 && output.Reference == 0
	return Prediction{
		Output: output, number: operation.Container, keepsTenures: isTimelyMovement || operation.Kind == KindRemark,
		changes: changes, entry: ledger.Entry{
			Kind: ledger.KindShared, Origin: origin, Time: f.Clock.Time, Outcome: outcome,
			Transaction: ledger.Transaction{Contract: Name, Payload: payload},
		},
	}, err
}

// Apply keeps the effects of the latest result of Predict.
func (f *Forecast) Apply(prediction *Prediction) {
	if prediction.IsCommitted() {
		maps.Copy(f.state.values, prediction.changes)
		f.entries[f.nextIndex] = prediction.entry
		f.nextIndex++
		f.cache.invalidate(prediction)
	}
}
