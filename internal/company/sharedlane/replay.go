package sharedlane

import (
	"context"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

// Replayer rebuilds an empty shared state from the entries of its chain. Before the end, its position has no
// valid root.
type Replayer struct {
	*Lane
	// end is the position at the end of the chain.
	end Position
	// size counts the replayed entries, and slot is that of the last one.
	size, slot uint64
	isInSlot   bool
	// batchEnds holds the size of the chain after each batch of the slot.
	batchEnds []uint64
	replay    execution.SharedReplay
	// closingEntries are those that the slot still needs, once hasEndedViewSlot is set.
	closingEntries   [][]byte
	hasEndedViewSlot bool
}

// NewReplayer returns a Replayer of target, whose chain ends at end. Once it has replayed the whole chain, its Lane
// can execute further blocks.
func NewReplayer(options Options, target *storage.Lane, end *Position) (*Replayer, error) {
	opened, err := Open(options, target, new(ComputeGenesisPosition(options.Genesis)))
	if err != nil {
		return nil, err
	}
	replay := execution.SharedReplay{Executor: opened.writer.Executor}
	return &Replayer{Lane: opened, end: end.Clone(), size: 1, replay: replay}, nil
}

// GetSize returns the number of entries that have been replayed.
func (r *Replayer) GetSize() uint64 { return r.size }

// GetConfig returns the configuration of the next slot.
func (r *Replayer) GetConfig() *consortium.Config { return r.position.Config }

// ReplayTo executes the entries up to size, which must be the end of a slot. It calls afterEntry after each.
func (r *Replayer) ReplayTo(ctx context.Context, size uint64, afterEntry func() error) error {
	if size <= r.size {
		return nil
	}
	err := r.writer.Chain.Read(ctx, r.size, size, func(_ uint64, data []byte) error {
		if err := r.replayEntry(data); err != nil {
			return err
		}
		return afterEntry()
	})
	if err == nil {
		err = r.endSlot()
	}
	if size == r.end.Checkpoint.Size {
		r.position = r.end.Clone()
	}
	return err
}

func (r *Replayer) replayEntry(data []byte) error {
	entry, err := ledger.DecodeEntry(data)
	if err != nil {
		return err
	}
	if entry.Kind != ledger.KindShared {
		if err := r.endViewSlot(); err != nil {
			return err
		}
	}
	if entry.Kind.IsViewBookkeeping() {
		return r.replayClosingEntry(data)
	}
	index, executor := r.size, r.writer.Executor
	endsEpoch := entry.Kind == ledger.KindConfiguration && executor.GetNextConfig() != nil
	if entry.Kind != ledger.KindShared && !endsEpoch {
		if err := r.endSlot(); err != nil {
			return err
		}
		r.slot++
		r.position.Time = r.getSlotTime(entry.Time)
		r.position.Checkpoint = ledger.Checkpoint{Epoch: r.position.Config.Epoch, Slot: r.slot, Size: index + 1}
		batchEnd := index + 1
		r.batchEnds = r.batchEnds[:0]
		for _, batch := range entry.Batches {
			batchEnd += uint64(batch.TransactionCount)
			r.position.LastBatchNumbers.AddBatch(&batch)
			r.batchEnds = append(r.batchEnds, batchEnd)
		}
	}
	r.size++
	switch {
	case entry.Kind == ledger.KindShared:
		return r.replayTransaction(index, &entry, data)
	case endsEpoch:
		return r.endSlot()
	case entry.Kind == ledger.KindSlotHeader:
		r.isInSlot, r.hasEndedViewSlot = true, false
		executor.BeginSlot(&entry)
		r.views.BeginSlot(index, &entry, r.position.Config.Participants)
		return nil
	}
	next, err := ExecuteRecovery(executor, r.position.Config, entry.Config, r.slot, index)
	if err != nil {
		return err
	}
	r.views.AddRecovery(r.slot, index, next)
	return r.startEpoch(next)
}

func (r *Replayer) replayTransaction(index uint64, entry *ledger.Entry, data []byte) error {
	r.writer.Executor.ChargeTransaction(entry)
	r.indexDisclosures(index, entry)
	r.views.AddTransaction(index, entry.ViewPart, data)
	_, endsBatch := slices.BinarySearch(r.batchEnds, index+1)
	mismatch := r.replay.AddEntry(index, entry, data, endsBatch)
	if err := r.writer.Err(); err != nil || mismatch == nil {
		return err
	}
	return fmt.Errorf("executing entry %d with contract %q again gives another outcome", mismatch.Index, mismatch.Contract)
}

func (r *Replayer) endSlot() error {
	if !r.isInSlot {
		return nil
	}
	if err := r.endViewSlot(); err != nil {
		return err
	}
	if len(r.closingEntries) > 0 {
		return fmt.Errorf("slot %d lacks %d entries for the view members", r.slot, len(r.closingEntries))
	}
	r.isInSlot = false
	r.position.Checkpoint.Size = r.size
	return r.finishSlot(r.writer.Executor.GetNextConfig())
}
