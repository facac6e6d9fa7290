package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

// findMissingSlot returns the first spooled slot from start on whose block store lacks, or spoolEnd.
func (q *blockQueue) findMissingSlot(store contract.State, start uint64) (slot uint64) {
	for slot = max(start, q.spoolStart); slot < q.spoolEnd; slot++ {
		if _, found := store.Get(makeSpoolKey(slot)); !found {
			break
		}
	}
	return slot
}

// fetchMarkedBlocks stores the spooled blocks up to the last marker, if one of them is missing. The marker's root
// verifies them. sharedSize is the size of the shared chain before the first spooled block.
func (m *metadata) fetchMarkedBlocks(
	ctx context.Context, store contract.State, sharedSize uint64, fetch storage.FetchSharedFunc,
) error {
	marked := m.marked.Checkpoint
	slot := m.blocks.findMissingSlot(store, 0)
	if slot >= min(m.blocks.spoolEnd, marked.Slot+1) {
		return nil
	}
	err := fetch(ctx, sharedSize, marked.Size, marked.Root, agent.NewBlockVisitor(func(slot uint64, block []byte) error {
		if m.getSkippedSlot() < slot && slot < m.blocks.spoolEnd {
			store.Put(makeSpoolKey(slot), block)
		}
		return nil
	}))
	if err != nil {
		return fmt.Errorf("%w of the block of slot %d: %w", ErrRowsLost, slot, err)
	}
	return nil
}

// CompleteSpool ends the rebuild for a restore, once the log is applied and before any block is executed. It fetches
// the lost blocks that have a marker. It drops the queue from the first other lost block on, since the private chain
// does not depend on those, and the next generation's agent obtains them again.
func (r *Replica) CompleteSpool(ctx context.Context, fetch storage.FetchSharedFunc) error {
	_, err := r.runStep(func() error {
		store := r.writer.State
		if err := r.fetchMarkedBlocks(ctx, store, r.shared.position.Checkpoint.Size, fetch); err != nil {
			return err
		}
		if slot := r.blocks.findMissingSlot(store, r.marked.Checkpoint.Slot+1); slot < r.blocks.spoolEnd {
			r.blocks.truncate(store, slot-1)
			r.unmarkedCertificates = slices.DeleteFunc(r.unmarkedCertificates,
				func(certificate ledger.Certificate) bool { return certificate.Slot >= slot })
		}
		return nil
	})
	return err
}

// salvageSpooledBlocks takes each block from the spool or the shared chain of any source. A restore takes the marked
// ones from other companies too, and leaves the others to CompleteSpool.
func (b *rebuilder) salvageSpooledBlocks(ctx context.Context) (failures error) {
	queue := &b.flushed.blocks
	slot, end := queue.spoolStart, queue.spoolEnd
	if err := b.copyRows(ctx, tableSpooledBlocks, selectNumberedRows(slot, end)); err != nil {
		return err
	}
	hasAllBlocks := func() bool {
		slot = queue.findMissingSlot(b.State, slot)
		return slot >= end
	}
	putBlock := func(rebuiltSlot uint64, block []byte) error {
		if rebuiltSlot >= end || rebuiltSlot <= b.flushed.getSkippedSlot() {
			return nil
		}
		return b.putRow(makeSpoolKey(rebuiltSlot), block)
	}
	for _, source := range b.sources {
		if source.Manifest.Marks[storage.SharedChain].GetSize() > b.Shared.GetSize() && !hasAllBlocks() {
			failures = errors.Join(failures, b.ReadLaterSharedEntries(ctx, source.Inventory, agent.NewBlockVisitor(putBlock)))
		}
	}
	switch {
	case hasAllBlocks():
		return nil
	case b.FetchShared != nil:
		return b.flushed.fetchMarkedBlocks(ctx, b.State, b.Shared.GetSize(), b.FetchShared)
	}
	return errors.Join(fmt.Errorf("%w of the block of slot %d", ErrRowsLost, slot), failures)
}
