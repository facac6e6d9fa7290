package sharedlane

import (
	"fmt"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/contract/execution"
)

// ExecuteRecovery changes the state as the slot of an offline recovery does, and returns the next configuration.
// encoded is that slot's only entry, and has the given index.
func ExecuteRecovery(
	executor *execution.Executor, current *consortium.Config, encoded []byte, slot, index uint64,
) (*consortium.Config, error) {
	next, err := consortium.ParseConfig(encoded)
	if err != nil {
		return nil, err
	}
	next.Participants = current.Participants
	recovery, _ := next.GetStartingRecovery()
	expected := consortium.Recovery{Epoch: current.Epoch + 1, Slot: slot, Index: index, ID: recovery.ID}
	if recovery != expected {
		return nil, fmt.Errorf("the configuration records the recovery %+v, expected %+v", recovery, expected)
	}
	executor.UpdateSharedState(governance.Name,
		func(state contract.State) { governance.RetireKeys(state, current, next) })
	return next, nil
}
