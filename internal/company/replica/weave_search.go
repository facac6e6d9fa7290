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
	private     ChainReader
	privateSize uint64
	found       wovenRoot
}

// advanceTo sets found to the first weave entry that covers sharedSize entries. A failed read leaves found unchanged,
// and the next task searches again.
func (w *weaveSearch) advanceTo(sharedSize uint64) {
	if w.found.size >= sharedSize {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), flushedEntryReadTimeout)
	defer cancel()
	// Each private entry has the shared size of the last weave entry.
	var first ledger.Entry
	for start, end := uint64(0), w.privateSize; start < end; {
		middle := start + (end-start)/2
		data, err := w.private.Get(ctx, middle)
		if err != nil {
			return
		}
		switch entry, err := ledger.DecodeEntry(data); {
		case err != nil:
			return
		case entry.SharedSize < sharedSize:
			start = middle + 1
		default:
			first, end = entry, middle
		}
	}
	w.found = wovenRoot{first.SharedSize, first.SharedRoot}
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
