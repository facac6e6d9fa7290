package replica

import (
	"context"
	"fmt"

	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/ledger"
)

// wovenRoot is the size and the root of the shared chain in a weave entry.
type wovenRoot struct {
	size uint64
	root ledger.Hash
}

// needsWeaveEntry reports whether the shared lane waits for a verification at a slot whose certificate the replica
// no longer has. The weave entries then stand in for it, since the leader has verified each slot before its marker.
func (r *Replica) needsWeaveEntry() bool {
	s := &r.shared
	return s.flushBarrier.isActive && len(s.verifier.customContracts) > 0 &&
		s.position.Checkpoint.Slot+agentlog.MaxUncertifiedCount < r.marked.Checkpoint.Slot
}

// weaveSearch finds a weave entry among the first privateSize entries of the private chain.
type weaveSearch struct {
	private interface {
		ChainReader
		IsLocal(index uint64) (bool, error)
	}
	privateSize uint64
	found       wovenRoot
	rewinds     ledger.Rewinds
}

// advanceTo sets found to the first weave entry that covers sharedSize entries. A failed read leaves found unchanged,
// and the next task searches again.
func (w *weaveSearch) advanceTo(sharedSize uint64) {
	if w.found.size >= sharedSize {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), flushedEntryReadTimeout)
	defer cancel()
	index, first, err := w.findFirstEntry(ctx, sharedSize)
	if _, isAbandoned := w.rewinds.FindRewind(index, first.SharedSize); err == nil && !isAbandoned {
		w.found = wovenRoot{first.SharedSize, first.SharedRoot}
	}
}

// findFirstEntry returns the first private entry that covers sharedSize entries of the present shared chain.
func (w *weaveSearch) findFirstEntry(ctx context.Context, sharedSize uint64) (uint64, ledger.Entry, error) {
	// Each private entry has the shared size of the last weave entry.
	var first ledger.Entry
	index, err := searchLocalFirst(0, w.privateSize, w.private.IsLocal, func(index uint64) (bool, error) {
		data, err := w.private.Get(ctx, index)
		if err != nil {
			return false, err
		}
		entry, err := ledger.DecodeEntry(data)
		isReached := w.rewinds.GetKeptSize(index, entry.SharedSize) >= sharedSize
		if isReached {
			first = entry // The search continues only below index.
		}
		return isReached, err
	})
	return index, first, err
}

// compareWeave verifies the last executed slot, own, if weave is at its end. It fails as addExecuted does.
func (v *verifier) compareWeave(own ledger.Checkpoint, weave wovenRoot) error {
	v.nextWeave = weave
	if weave.size != own.Size || v.hasDiverged {
		return nil
	}
	if weave.root != own.Root {
		return v.recordDivergence(fmt.Errorf("%w: slot %d has root %x here, but root %x in its weave marker",
			ErrDiverged, own.Slot, own.Root[:], weave.root[:]))
	}
	v.confirmSlot(own.Slot)
	return nil
}
