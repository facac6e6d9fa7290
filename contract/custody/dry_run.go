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
func (d *DryRun) Apply(origin string, payload []byte) (Action, contract.Outcome, error) {
	readEntry := func(index uint64) HistoryEntry { return d.Projection.getRecord(index).HistoryEntry }
	outcome, changes, err := d.state.runPayload(&contract.Context{
		Origin: origin, Index: d.nextIndex, Time: d.clock.Time, Config: d.clock.Config,
		Host: dryRunHost{readEntry: readEntry, projection: d.Projection},
	}, payload)
	if err != nil || !outcome.IsCommitted() {
		return 0, outcome, err
	}
	operation, operationErr := DecodeOperation(payload)
	output, outputErr := DecodeOutput(outcome.Output)
	maps.Copy(d.state.values, changes)
	entry := HistoryEntry{Index: d.nextIndex, Origin: origin, Time: d.clock.Time, Operation: operation, Output: output}
	d.Projection = d.Projection.addEntry(entry, d.clock)
	d.nextIndex++
	return output.Action, outcome, errors.Join(operationErr, outputErr, d.loadContainer(d.Container.Number))
}

// addEntry returns a new Projection of the entries of p and then entry.
func (p *Projection) addEntry(entry HistoryEntry, clock Clock) *Projection {
	entries := make([]HistoryEntry, 0, len(p.Records)+1)
	for index := range p.Records {
		entries = append(entries, p.Records[index].HistoryEntry)
	}
	return Project(append(entries, entry), clock)
}

// dryRunHost gives the contract the entries that it otherwise takes from a proof. Its Host is nil.
type dryRunHost struct {
	contract.Host
	readEntry func(index uint64) HistoryEntry
	// projection is set only by a DryRun.
	projection *Projection
}

func (e *execution) isPrediction() bool {
	_, isDryRun := e.Host.(dryRunHost)
	return isDryRun
}

// predictsReversalProof reports whether a DryRun reverses the transfer at index that began the present custody. A node
// attaches a proof to that reversal only.
func (e *execution) predictsReversalProof(index uint64) bool {
	host, _ := e.Host.(dryRunHost)
	if host.projection == nil {
		return false
	}
	present, found := host.projection.FindCustody(maxTime)
	return found && present.HolderChange.Index == index
}

// bufferedState keeps its reads and writes in values, where nil marks an absent key.
type bufferedState struct {
	base   contract.Reader
	values map[string][]byte
}

// runPayload runs the contract in ctx, whose State it sets. It returns the new values, and does not keep them.
func (s bufferedState) runPayload(
	ctx *contract.Context, payload []byte,
) (outcome contract.Outcome, values map[string][]byte, err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case contract.CorruptStateError:
			err = fmt.Errorf("%w: %w", ErrInconsistentRead, cause)
		default:
			panic(cause)
		}
	}()
	changes := bufferedState{s, map[string][]byte{}}
	ctx.State = changes
	return Contract{}.Apply(ctx, payload), changes.values, nil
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
