package execution

import (
	"fmt"
	"maps"
	"sort"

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
}

type abandonedState struct {
	sharedSize uint64
	keyring    *consortium.Keyring
	reads      SharedReads
}

// RunTransaction calls execute, which executes the private transaction in entry at index. If that ran on an abandoned
// state, e has that state's configuration and shared rows during the call.
func (a *AbandonedStates) RunTransaction(e *Executor, index uint64, entry *ledger.Entry, execute func() error) error {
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
	data, err := a.ReadEntry(index)
	if err != nil {
		return err
	}
	entry, err := ledger.DecodeEntry(data)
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
	config, err := consortium.ParseConfig(entry.Config)
	if err == nil {
		state.keyring, err = consortium.NewKeyring(id, config)
	}
	return err
}
