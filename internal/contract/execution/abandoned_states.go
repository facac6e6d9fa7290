package execution

import (
	"fmt"
	"maps"
	"sort"
	"strings"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

// AbandonedStates lets a replay execute the private transactions that ran on shared entries which a rewind has removed.
type AbandonedStates struct {
	Rewinds ledger.Rewinds
	// ReadEntry returns any entry of the private chain.
	ReadEntry func(index uint64) ([]byte, error)

	// states holds those of the rewind loaded, in the order of their sizes.
	loaded ledger.Rewind
	states []abandonedState
	// checkpoint is the last rewind whose entries hold the private state, or the zero value. It is nil until first used.
	checkpoint *ledger.Rewind
}

type abandonedState struct {
	sharedSize uint64
	keyring    *consortium.Keyring
	reads      SharedReads
}

// isPrivateCheckpoint reports whether entry holds rows of the private state, instead of the shared one.
func isPrivateCheckpoint(entry *ledger.Entry) bool {
	return entry.Kind == ledger.KindAbandonedState && entry.AbandonedSize == 0
}

// precedesCheckpoint reports whether a later checkpoint of the private state supersedes the entry at index.
func (a *AbandonedStates) precedesCheckpoint(index uint64) (bool, error) {
	if a.checkpoint != nil {
		return index < a.checkpoint.Start, nil
	}
	var checkpoint ledger.Rewind
	for _, rewind := range a.Rewinds {
		if rewind.End <= rewind.Start+1 {
			continue
		}
		entry, err := a.decodeEntry(rewind.Start + 1)
		if err != nil {
			return false, fmt.Errorf("private entry %d: %w", rewind.Start+1, err)
		}
		if isPrivateCheckpoint(&entry) {
			checkpoint = rewind
		}
	}
	a.checkpoint = &checkpoint
	return index < checkpoint.Start, nil
}

func (a *AbandonedStates) decodeEntry(index uint64) (ledger.Entry, error) {
	data, err := a.ReadEntry(index)
	if err != nil {
		return ledger.Entry{}, err
	}
	return ledger.DecodeEntry(data)
}

// LoadCheckpointRows writes the rows of the entry at index to store, if it is part of the last checkpoint of the
// private state.
func (a *AbandonedStates) LoadCheckpointRows(store contract.State, index uint64, entry *ledger.Entry) error {
	if isSuperseded, err := a.precedesCheckpoint(index); err != nil || isSuperseded || !isPrivateCheckpoint(entry) {
		return err
	}
	reader := codec.NewReader(entry.SharedRows)
	for key, value := range ReadSharedReads(reader) {
		if index >= a.checkpoint.End || !strings.HasPrefix(key, string(PrivateKeyPrefix)) {
			return fmt.Errorf("private entry %d has a row that is not in a checkpoint of the private state", index)
		}
		store.Put([]byte(key), value)
	}
	return reader.Finish()
}

// RunTransaction calls execute, which executes the private transaction in entry at index. If that ran on an abandoned
// state, e has that state's configuration and shared rows during the call. It skips a transaction that precedes a
// checkpoint of the private state.
func (a *AbandonedStates) RunTransaction(e *Executor, index uint64, entry *ledger.Entry, execute func() error) error {
	if isSuperseded, err := a.precedesCheckpoint(index); err != nil || isSuperseded {
		return err
	}
	rewind, isAbandoned := a.Rewinds.FindRewind(index, entry.SharedSize)
	if !isAbandoned {
		return execute()
	}
	if rewind != a.loaded {
		a.loaded, a.states = rewind, nil
		for stateIndex := rewind.Start + 1; stateIndex < rewind.End; stateIndex++ {
			if err := a.loadState(e.keyring.ID, stateIndex); err != nil {
				return fmt.Errorf("private entry %d: %w", stateIndex, err)
			}
		}
	}
	count := sort.Search(len(a.states), func(i int) bool { return a.states[i].sharedSize > entry.SharedSize })
	if count == 0 {
		return fmt.Errorf("private entry %d follows abandoned shared entries, whose state is not recorded", index)
	}
	state, keyring, shared := a.states[count-1], e.keyring, e.shared
	if state.sharedSize != entry.SharedSize || entry.Outcome.Code == contract.CodeUndeclaredRead {
		state.reads = SharedReads{}
	}
	e.StartEpoch(state.keyring)
	e.SetSharedReads(state.reads)
	err := execute()
	e.StartEpoch(keyring)
	e.shared = shared
	return err
}

func (a *AbandonedStates) loadState(id consortium.ID, index uint64) error {
	entry, err := a.decodeEntry(index)
	if err != nil || entry.Kind != ledger.KindAbandonedState {
		return err
	}
	var previous abandonedState
	if len(a.states) > 0 {
		previous = a.states[len(a.states)-1]
	}
	if len(a.states) == 0 || previous.sharedSize != entry.AbandonedSize {
		a.states = append(a.states, abandonedState{entry.AbandonedSize, previous.keyring, SharedReads{}})
	}
	state, reader := &a.states[len(a.states)-1], codec.NewReader(entry.SharedRows)
	maps.Copy(state.reads, ReadSharedReads(reader))
	if err := reader.Finish(); err != nil || len(entry.Config) == 0 && state.keyring != nil {
		return err
	}
	config, err := consortium.ParseConfigWithParticipants(entry.Config)
	if err == nil {
		state.keyring, err = consortium.NewKeyring(id, config)
	}
	return err
}
