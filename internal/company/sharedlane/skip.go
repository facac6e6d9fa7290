package sharedlane

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// SkipEntries appends kept without executing it, and continues the chain at target, in whose tree the ranges are
// proved. The lane must not be read or flushed until its state is at target too.
func (l *Lane) SkipEntries(kept []chain.Range, target ledger.Checkpoint) error {
	for _, next := range kept[:len(kept)-1] {
		if err := l.writer.Chain.AppendRange(next, target.Size, target.Root); err != nil {
			return err
		}
	}
	return l.writer.Chain.AppendAndSkip(kept[len(kept)-1], target.Size, target.Root)
}

func (l *Lane) newReplayerAtPosition() *Replayer {
	start, replay := l.position.Checkpoint, execution.SharedReplay{Executor: l.writer.Executor}
	return &Replayer{Lane: l, size: start.Size, slot: start.Slot, replay: replay}
}

// ReplaySkippedEntries moves the state and the position to target by executing the entries that fetch has verified. If
// fetch fails, they are those of the last slot whose successor it has begun. SkipEntries then moves the chain there.
func (l *Lane) ReplaySkippedEntries(ctx context.Context, target *Position, fetch chain.FetchEntriesFunc) error {
	start, end := l.position.Checkpoint, target.Checkpoint
	frontier, err := l.writer.Chain.ProveRange(ctx, start.Size, start.Size, start.Size)
	if err != nil {
		return err
	}
	replayer, tree := l.newReplayerAtPosition(), chain.NewTreeBeforeRange(start.Size, frontier)
	// A Replayer's position has no valid root, so the claim of a captured snapshot would be false.
	defer func(options Options) { l.options.HandleCapture = options.HandleCapture }(l.options)
	l.options.HandleCapture = nil
	defer l.writer.Executor.TakeCustomContracts() // The replay compares each outcome with the certified one.
	var slotEntries [][]byte
	replaySlot := func() error {
		for _, data := range slotEntries {
			if err := replayer.replayEntry(data); err != nil {
				return err
			}
			tree.Append(data)
		}
		err := replayer.endSlot()
		l.writes.finishSlot(replayer.slot)
		l.TakeWrittenKeyHashes()
		l.TakeUndoLog()
		slotEntries, l.position.Checkpoint.Root = slotEntries[:0], tree.GetRoot()
		return err
	}
	err = fetch(ctx, start.Size, end.Size, end.Root, func(_ uint64, data []byte) (err error) {
		if IsSlotHeader(data) {
			err = replaySlot()
		}
		slotEntries = append(slotEntries, bytes.Clone(data))
		return err
	})
	if err != nil {
		return cmp.Or(l.setPosition(&l.position), err)
	}
	return errors.Join(replaySlot(), l.setPosition(target))
}

// IsSlotHeader reports whether the encoded shared entry starts a slot.
func IsSlotHeader(entry []byte) bool { return ledger.EntryKind(entry[0]) == ledger.KindSlotHeader }

// ExtendBySkip continues the chain at target, so that ReplayTo reads the entries before it from the chain's Prefix. The
// segments then differ from those of the company's nodes, so the chain must not be flushed.
func (r *Replayer) ExtendBySkip(ctx context.Context, target *Position) error {
	r.end = target.Clone()
	return r.writer.Chain.FetchAndSkip(ctx, target.Checkpoint.Size, target.Checkpoint.Root)
}

// SkipByReplay moves a lane that is never flushed to target, with the entries of the chain's Prefix.
func (l *Lane) SkipByReplay(ctx context.Context, target *Position) error {
	replayer := l.newReplayerAtPosition()
	err := replayer.ExtendBySkip(ctx, target)
	if err == nil {
		err = replayer.ReplayTo(ctx, target.Checkpoint.Size, ctx.Err)
	}
	return errors.Join(err, l.setPosition(target))
}

// OverwriteState replaces the state and the position by those of a later snapshot. The container table never deletes
// or moves a row, so it needs no second copy.
func (l *Lane) OverwriteState(snapshot *SnapshotReader) error {
	l.markDisclosuresSkipped(snapshot)
	if err := l.loadTable(snapshot); err != nil {
		return err
	}
	if err := snapshot.readRow(); err != nil {
		return err
	}
	for _, keyspace := range snapshotKeyspaces {
		if err := l.mergeRows(snapshot, keyspace); err != nil {
			return err
		}
	}
	previous := l.position
	if err := l.setPosition(&snapshot.Position); err != nil {
		return err
	}
	return l.loadViewsAfterSnapshot(previous)
}

// readRow sets key and value to the next row outside the container table. key is empty after the last.
func (s *SnapshotReader) readRow() (err error) {
	if s.key, err = s.readItem(s.key); errors.Is(err, io.EOF) {
		return nil
	} else if err == nil {
		s.value, err = s.readItem(s.value)
	}
	return err
}

// mergeRows writes only the differences between the store and snapshot, because most rows never change.
func (l *Lane) mergeRows(snapshot *SnapshotReader, keyspace byte) (err error) {
	store, view := l.writer.State, l.NewView()
	defer view.Close()
	stored := view.NewIterator([]byte{keyspace}, []byte{keyspace + 1})
	defer func() { err = errors.Join(err, stored.Close()) }()
	for hasStored := stored.Next(); err == nil; {
		hasLoaded := len(snapshot.key) > 0 && snapshot.key[0] == keyspace
		switch {
		case hasStored && (!hasLoaded || bytes.Compare(stored.Key(), snapshot.key) < 0):
			store.Delete(stored.Key())
			hasStored = stored.Next()
		case hasLoaded:
			isStored := hasStored && bytes.Equal(stored.Key(), snapshot.key)
			if !isStored || !bytes.Equal(stored.Value(), snapshot.value) {
				store.Put(snapshot.key, snapshot.value)
			}
			if isStored {
				hasStored = stored.Next()
			}
			err = snapshot.readRow()
		default:
			return nil
		}
	}
	return err
}

func (l *Lane) setPosition(position *Position) error {
	l.position, l.writes.openSlot = position.Clone(), position.Checkpoint.Slot
	return l.startEpoch(position.Config)
}
