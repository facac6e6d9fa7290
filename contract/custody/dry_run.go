package custody

import (
	"bytes"
	"errors"
	"fmt"
	"maps"

	"github.com/nerova-freight/ledger/contract"
)

// ErrInconsistentRead means that the rows of a container do not agree, as when it changes between their reads.
var ErrInconsistentRead = errors.New("the container changed while it was read")

// DryRun runs the contract for one container, and keeps the effects in memory.
type DryRun struct {
	// Container and Projection include the effects of Apply. Container.LastIndex is 0 for an unknown container.
	Container  Container
	Projection *Projection

	clock     Clock
	state     bufferedState
	nextIndex uint64
	// earliestTime is the result of HistoryReader.FindEarliestTime, if the state has none.
	earliestTime int64
}

// StartDryRun reads the container number from state. Its projection covers the present custody, and goes back at
// least to an entry for which isOldest is true. nextIndex is the size of the shared chain.
func (r *HistoryReader) StartDryRun(
	state contract.Reader, number string, nextIndex uint64, isOldest func(*HistoryEntry) bool,
) (*DryRun, error) {
	d := &DryRun{clock: r.Clock, state: bufferedState{state, map[string][]byte{}}}
	if err := d.loadContainer(number); err != nil {
		return nil, err
	}
	d.nextIndex = max(nextIndex, d.Container.LastIndex+1)
	coversTenure := newTenureSearch(maxTime, 0)
	var err error
	d.Projection, err = r.project(number, d.Container.LastIndex, maxTime, func(entry *HistoryEntry) bool {
		return coversTenure(entry) && isOldest(entry)
	})
	if err == nil && d.Container.Holder != "" && !d.Container.HasEarliestTime(d.clock) {
		d.earliestTime, err = r.FindEarliestTime(&d.Container, false)
	}
	return d, err
}

func (d *DryRun) loadContainer(number string) error {
	container, _, err := GetContainer(d.state, number)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInconsistentRead, err)
	}
	d.Container = container
	d.Container.Number = number
	return nil
}

// GetEarliestTime returns the earliest event time of the holder's moves, in Unix milliseconds. Rule version 1 does not
// enforce it.
func (d *DryRun) GetEarliestTime() int64 {
	if !d.Container.HasEarliestTime(d.clock) {
		return d.earliestTime
	}
	return max(convertToMilli(d.Container.earliestSecond), d.earliestTime)
}

// Apply runs payload, an operation on the container with its details in plain text, as a transaction of origin. A
// correction needs no proof of an entry that is in the projection.
func (d *DryRun) Apply(origin string, payload []byte) (action Action, outcome contract.Outcome, err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case contract.CorruptStateError:
			err = fmt.Errorf("%w: %w", ErrInconsistentRead, cause)
		default:
			panic(cause)
		}
	}()
	changes := bufferedState{d.state, map[string][]byte{}}
	outcome = Contract{}.Apply(&contract.Context{
		Origin: origin, Index: d.nextIndex, Time: d.clock.Time, Config: d.clock.Config, State: changes,
		Host: dryRunHost{projection: d.Projection},
	}, payload)
	if !outcome.IsCommitted() {
		return 0, outcome, nil
	}
	operation, operationErr := DecodeOperation(payload)
	output, outputErr := DecodeOutput(outcome.Output)
	maps.Copy(d.state.values, changes.values)
	d.addEntry(HistoryEntry{Index: d.nextIndex, Origin: origin, Time: d.clock.Time, Operation: operation,
		Output: output})
	return output.Action, outcome, errors.Join(operationErr, outputErr, d.loadContainer(d.Container.Number))
}

func (d *DryRun) addEntry(entry HistoryEntry) {
	entries := make([]HistoryEntry, 0, len(d.Projection.Records)+1)
	for index := range d.Projection.Records {
		entries = append(entries, d.Projection.Records[index].HistoryEntry)
	}
	d.Projection = Project(append(entries, entry), d.clock)
	d.nextIndex++
}

// dryRunHost gives the contract the entries that it otherwise takes from a proof. Its Host is nil.
type dryRunHost struct {
	contract.Host
	projection *Projection
}

// bufferedState keeps its reads and writes in values, where nil marks an absent key.
type bufferedState struct {
	base   contract.Reader
	values map[string][]byte
}

func (s bufferedState) Get(key []byte) ([]byte, bool) {
	value, isBuffered := s.values[string(key)]
	if !isBuffered {
		if stored, found := s.base.Get(key); found {
			value = bytes.Clone(stored)
		}
		s.values[string(key)] = value
	}
	return value, value != nil
}

func (s bufferedState) Put(key, value []byte) { s.values[string(key)] = bytes.Clone(value) }

func (s bufferedState) Delete(key []byte) { s.values[string(key)] = nil }
