package replica

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/ledger"
)

// verifier compares the checkpoints of this node's shared lane with the certified ones. Either can come first.
type verifier struct {
	executed, certified []ledger.Checkpoint
	// fetched holds the weaves after the last executed slot that have a certified root, without their data.
	fetched []agentlog.Weave
	// nextWeave is the last result of a weaveSearch.
	nextWeave wovenRoot
	// verifiedSlot is the last slot whose two checkpoints were equal.
	verifiedSlot uint64
	// customContracts holds the last slot of each custom contract that ran after verifiedSlot.
	customContracts map[string]uint64
	// beforeCustomSlots holds the checkpoint before each slot after verifiedSlot in which a custom contract ran.
	beforeCustomSlots []ledger.Checkpoint
	hasDiverged       bool
}

// addWeave precedes the execution of the slot of weave.
func (v *verifier) addWeave(weave agentlog.Weave) {
	if weave.HasCertifiedRoot() {
		weave.Data = nil
		v.fetched = appendBounded(v.fetched, weave)
	}
}

// addExecuted and addCertified return an error that wraps ErrDiverged if two checkpoints of a slot differ.
func (v *verifier) addExecuted(previous ledger.Checkpoint, result *sharedlane.Result) error {
	checkpoint := result.Checkpoint
	v.executed = appendBounded(v.executed, checkpoint)
	for _, name := range result.CustomContracts {
		v.customContracts[name] = checkpoint.Slot
	}
	if len(result.CustomContracts) > 0 {
		v.beforeCustomSlots = append(v.beforeCustomSlots, previous)
	}
	for ; len(v.fetched) > 0 && v.fetched[0].Slot <= checkpoint.Slot; v.fetched = v.fetched[1:] {
		switch weave := v.fetched[0]; {
		// The root does not cover the next configuration, but the last slot of an epoch always gets a certificate.
		case weave.Slot < checkpoint.Slot || result.NextConfig != nil || v.hasDiverged:
		case weave.MatchesCertifiedRoot(checkpoint.Root):
			v.confirmSlot(checkpoint.Slot)
		case len(v.customContracts) > 0: // A certificate tells whether other differences need a repair.
			return v.recordDivergence(fmt.Errorf("%w: slot %d has root %x here, which is not that of its certified entries",
				ErrDiverged, checkpoint.Slot, checkpoint.Root[:]))
		}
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
		return v.recordDivergence(describeDivergence(own, certified))
	}
	v.executed, v.certified = v.executed[executedIndex+1:], v.certified[certifiedIndex+1:]
	v.confirmSlot(slot)
	return nil
}

func (v *verifier) confirmSlot(slot uint64) {
	v.verifiedSlot = max(v.verifiedSlot, slot)
	maps.DeleteFunc(v.customContracts, func(_ string, lastSlot uint64) bool { return lastSlot <= slot })
	for len(v.beforeCustomSlots) > 0 && v.beforeCustomSlots[0].Slot < slot {
		v.beforeCustomSlots = v.beforeCustomSlots[1:]
	}
}

// recordDivergence returns cause with the names of the contracts that can explain it.
func (v *verifier) recordDivergence(cause error) error {
	v.hasDiverged = true
	if len(v.customContracts) == 0 {
		return cause
	}
	return fmt.Errorf("contract %s behaves differently from the other companies' code: %w",
		strings.Join(slices.Sorted(maps.Keys(v.customContracts)), " or "), cause)
}

// findNextComparableSlot returns the first slot after slot whose certified root is known, or else slot.
func (v *verifier) findNextComparableSlot(slot uint64) uint64 {
	var candidates []uint64
	if index := slices.IndexFunc(v.certified, func(next ledger.Checkpoint) bool { return next.Slot > slot }); index >= 0 {
		candidates = append(candidates, v.certified[index].Slot)
	}
	if len(v.fetched) > 0 {
		candidates = append(candidates, v.fetched[0].Slot)
	}
	if len(candidates) == 0 {
		return slot
	}
	return slices.Min(candidates)
}

func describeDivergence(own, certified ledger.Checkpoint) error {
	return fmt.Errorf("%w: slot %d has size %d and root %x here, but size %d and root %x in its certificate",
		ErrDiverged, own.Slot, own.Size, own.Root[:], certified.Size, certified.Root[:])
}
