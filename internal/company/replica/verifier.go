package replica

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/ledger"
)

// verifier compares the checkpoints of this node's shared lane with the certified ones. Either can come first.
type verifier struct {
	executed, certified []ledger.Checkpoint
	// verifiedSlot is the last slot whose two checkpoints were equal.
	verifiedSlot uint64
	// customContracts holds the last slot of each custom contract that ran after verifiedSlot.
	customContracts map[string]uint64
	hasDiverged     bool
}

// addExecuted and addCertified return an error that wraps ErrDiverged if two checkpoints of a slot differ.
func (v *verifier) addExecuted(checkpoint ledger.Checkpoint, customContracts []string) error {
	v.executed = appendBounded(v.executed, checkpoint)
	for _, name := range customContracts {
		v.customContracts[name] = checkpoint.Slot
	}
	return v.compareSlot(checkpoint.Slot)
}

func (v *verifier) addCertified(checkpoint ledger.Checkpoint) error {
	v.certified = appendBounded(v.certified, checkpoint)
	return v.compareSlot(checkpoint.Slot)
}

func (v *verifier) compareSlot(slot uint64) error {
	certifiedIndex := findSlot(v.certified, slot)
	if certifiedIndex < 0 || v.hasDiverged {
		return nil
	}
	executedIndex := findSlot(v.executed, slot)
	if executedIndex < 0 {
		return nil
	}
	if own, certified := v.executed[executedIndex], v.certified[certifiedIndex]; own != certified {
		v.hasDiverged = true
		if len(v.customContracts) == 0 {
			return describeDivergence(own, certified)
		}
		return fmt.Errorf("contract %s behaves differently from the other companies' code: %w",
			strings.Join(slices.Sorted(maps.Keys(v.customContracts)), " or "), describeDivergence(own, certified))
	}
	v.executed, v.certified = v.executed[executedIndex+1:], v.certified[certifiedIndex+1:]
	v.verifiedSlot = slot
	maps.DeleteFunc(v.customContracts, func(_ string, lastSlot uint64) bool { return lastSlot <= slot })
	return nil
}

func describeDivergence(own, certified ledger.Checkpoint) error {
	return fmt.Errorf("%w: slot %d has size %d and root %x here, but size %d and root %x in its certificate",
		ErrDiverged, own.Slot, own.Size, own.Root[:], certified.Size, certified.Root[:])
}
