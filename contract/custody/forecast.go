package custody

import (
	"cmp"
	"fmt"

	"github.com/nerova-freight/ledger/contract"
)

// Forecast runs the operations of one request in memory. Unlike a DryRun, it reads only the entries that they name.
type Forecast struct {
	reader *HistoryReader
	state  bufferedState
	// nextIndex is the index that the next operation gets.
	nextIndex uint64
}

// StartForecast returns a Forecast on state, which is that of a shared chain of sharedSize entries or a later one.
func (r *HistoryReader) StartForecast(state contract.Reader, sharedSize uint64) *Forecast {
	return &Forecast{r, bufferedState{state, map[string][]byte{}}, sharedSize}
}

// GetContainer returns the container number after the operations so far. Its indexes can name no entry.
func (f *Forecast) GetContainer(number string) (Container, error) {
	container, _, err := GetContainer(f.state, number)
	if err != nil {
		return container, fmt.Errorf("%w: %w", ErrInconsistentRead, err)
	}
	return container, nil
}

// Apply runs operation as a transaction of origin, and returns its output, which is zero after a rejection.
func (f *Forecast) Apply(origin string, operation *Operation) (Output, error) {
	payload, err := operation.Encode()
	if err != nil {
		return Output{}, err
	}
	var readErr error
	readEntry := func(index uint64) HistoryEntry {
		if len(operation.Proof) == 0 {
			return HistoryEntry{}
		}
		var entry HistoryEntry
		entry, readErr = readHistoryEntry(f.reader.ReadEntry, operation.Container, index)
		return entry
	}
	outcome, err := f.state.applyPayload(&contract.Context{
		Origin: origin, Index: f.nextIndex, Time: f.reader.Clock.Time, Config: f.reader.Clock.Config,
		Host: dryRunHost{readEntry: readEntry},
	}, payload)
	f.nextIndex++
	if err := cmp.Or(readErr, err); err != nil || !outcome.IsCommitted() {
		return Output{}, err
	}
	return DecodeOutput(outcome.Output)
}
