package sharedlane

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// loadStepBytes of rows take a few milliseconds.
const loadStepBytes = 1 << 20

// SnapshotLoader overwrites the state of a lane with a later one. The container table never loses or moves a row, so
// it needs no second copy.
//
// From the first step until Finish, the lane's state is invalid and its position unchanged. It may be flushed between
// steps, and a new loader starts from any such state.
type SnapshotLoader struct {
	lane     *Lane
	snapshot *SnapshotReader
	hasTable bool
	// key and value are the snapshot's next row. key is nil after its last.
	key, value []byte
	// mergeStarts holds the first key that is not merged yet, for each unfinished keyspace.
	mergeStarts [][]byte
}

// NewSnapshotLoader returns a loader whose methods need the write lock.
func (l *Lane) NewSnapshotLoader(snapshot *SnapshotReader) *SnapshotLoader {
	return &SnapshotLoader{
		lane: l, snapshot: snapshot,
		mergeStarts: [][]byte{{execution.RateLimitKeyPrefix}, {execution.SharedKeyPrefix}},
	}
}

// LoadRows performs the next step, and reports whether it was the last.
func (s *SnapshotLoader) LoadRows() (isComplete bool, err error) {
	if !s.hasTable {
		return false, s.loadPages()
	}
	err = s.mergeRows()
	return len(s.mergeStarts) == 0, err
}

func (s *SnapshotLoader) loadPages() (err error) {
	table := s.lane.writer.State.GetResidentTable()
	var page []byte
	for byteCount := 0; byteCount < loadStepBytes && !s.hasTable; byteCount += len(page) {
		if page, err = s.snapshot.readItem(page); err != nil {
			return err
		}
		for row := range slices.Chunk(page, custody.TableRowBytes) {
			table.Put(row)
		}
		s.hasTable = len(page) == 0
	}
	if s.hasTable {
		return s.readRow()
	}
	return nil
}

func (s *SnapshotLoader) readRow() (err error) {
	s.key, err = s.snapshot.readItem(s.key)
	if errors.Is(err, io.EOF) {
		return nil
	} else if err == nil {
		s.value, err = s.snapshot.readItem(s.value)
	}
	return err
}

// mergeRows writes only the differences between the store and the snapshot, because most rows never change.
func (s *SnapshotLoader) mergeRows() (err error) {
	store, start := s.lane.writer.State, s.mergeStarts[0]
	stored := store.NewIterator(bytes.Clone(start), []byte{start[0] + 1})
	defer func() { err = errors.Join(err, stored.Close()) }()
	hasStored := stored.Next()
	for byteCount := 0; byteCount < loadStepBytes && err == nil; byteCount += len(start) + len(s.value) {
		hasLoaded := len(s.key) > 0 && s.key[0] == start[0]
		switch {
		case hasStored && (!hasLoaded || bytes.Compare(stored.Key(), s.key) < 0):
			start = append(start[:0], stored.Key()...)
			store.Delete(start)
			hasStored = stored.Next()
		case hasLoaded:
			start = append(start[:0], s.key...)
			isStored := hasStored && bytes.Equal(stored.Key(), s.key)
			if !isStored || !bytes.Equal(stored.Value(), s.value) {
				store.Put(s.key, s.value)
			}
			if isStored {
				hasStored = stored.Next()
			}
			err = s.readRow()
		default:
			s.mergeStarts = s.mergeStarts[1:]
			return nil
		}
	}
	s.mergeStarts[0] = append(start, 0)
	return err
}

// AppendRange extends the chain without executing. next is proved in the tree of the snapshot.
func (s *SnapshotLoader) AppendRange(next chain.Range) error {
	target := s.snapshot.Position.Checkpoint
	return s.lane.writer.Chain.AppendRange(next, target.Size, target.Root)
}

// Finish follows the last step. It appends last as AppendRange does, and moves the lane to the snapshot's position.
func (s *SnapshotLoader) Finish(last chain.Range) error {
	target := s.snapshot.Position.Checkpoint
	if err := s.lane.writer.Chain.AppendAndSkip(last, target.Size, target.Root); err != nil {
		return err
	}
	return s.lane.setPosition(&s.snapshot.Position)
}

func (l *Lane) setPosition(position *Position) error {
	l.position = position.Clone()
	l.writes.openSlot = position.Checkpoint.Slot
	return l.startEpoch(position.Config)
}

// LoadSnapshot replaces a lane that has executed no block by the snapshot. frontier is the argument of
// chain.Chain.SkipTo. It calls flush whenever the loaded rows fill the memory for unflushed ones.
func (l *Lane) LoadSnapshot(snapshot *SnapshotReader, frontier []chain.Hash, flush func() error) error {
	checkpoint, loader := snapshot.Position.Checkpoint, l.NewSnapshotLoader(snapshot)
	err := l.writer.Chain.SkipTo(checkpoint.Size, checkpoint.Root, frontier)
	for isComplete := false; !isComplete && err == nil; {
		isComplete, err = loader.LoadRows()
		if err == nil && l.GetFlushDemand() >= 1 {
			err = flush()
		}
	}
	return errors.Join(err, l.setPosition(&snapshot.Position))
}
