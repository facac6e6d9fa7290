package state

import (
	"bytes"
	"cmp"

	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

// Iterator visits a key range in ascending order, as it was when NewIterator was called. It is used
// by one goroutine, without the caller's lock, and must be closed:
//
//	for iterator.Next() {
//		use(iterator.Key(), iterator.Value())
//	}
//	err := iterator.Close()
type Iterator struct {
	// view is nil if the iterator is closed, failed to open or has an empty range.
	view   *View
	bounds keyRange
	stored *lsm.Iterator
	merger *rowMerger

	cachedRow                  table.Row
	hasCachedRow, hasStoredRow bool
	// isStoredConsumed means that stored is not at a row which Next has yet to handle.
	isStoredConsumed bool

	current table.Row
	// isCurrentStored means that current is from a table, and not an unflushed row.
	isCurrentStored bool
	// deletionCount counts the deletions so far.
	deletionCount int
	err           error
}

// deletionSampleCount deletions of one scan are recorded at once, as if they were all like the last one. Fewer take
// under 0.1 ms, and are not recorded.
const deletionSampleCount = 1024

// NewIterator returns an iterator over [start, end). A nil end is unbounded. It does no I/O and no
// sorting, which happen in the first call of Next.
func (s *Store) NewIterator(start, end []byte) *Iterator {
	view := s.captureView()
	defer view.Close()
	return view.NewIterator(start, end)
}

// NewIterator is Store.NewIterator for the view's rows.
func (v *View) NewIterator(start, end []byte) *Iterator {
	if end != nil && bytes.Compare(start, end) >= 0 {
		return &Iterator{}
	}
	if err := v.retainVersion(); err != nil {
		return &Iterator{err: err}
	}
	bounds := keyRange{start: bytes.Clone(start), end: bytes.Clone(end)}
	return &Iterator{view: v, bounds: bounds, stored: v.version.NewIterator(bounds.start, bounds.end),
		isStoredConsumed: true}
}

// Next moves to the next row and reports whether there is one. See Err after it returns false.
func (i *Iterator) Next() bool {
	for {
		if row := i.NextRow(); row == nil || !row.IsDeleted {
			return row != nil
		}
	}
}

// NextRow is Next, but also stops at deleted and expired rows, which have IsDeleted. It returns nil at the end. The row
// must not be modified and is valid until the next move or Close.
func (i *Iterator) NextRow() *table.Row {
	if i.view == nil || i.err != nil {
		return nil
	}
	if i.merger == nil {
		i.merger = newRowMerger(i.view.unflushed, i.bounds)
		i.cachedRow, i.hasCachedRow = i.merger.popRow()
	}
	if !i.moveToNextKey() {
		return nil
	}
	keyspace := lsm.GetKeyspace(i.current.Key)
	if i.current.IsDeleted {
		i.countDeletion(keyspace)
	}
	_, isLive := getLiveValue(i.current, i.view.expiries[keyspace])
	i.current.IsDeleted = !isLive
	return &i.current
}

// countDeletion lets the current row, a deletion, bring forward the flush or the merge that removes it.
func (i *Iterator) countDeletion(keyspace byte) {
	switch i.deletionCount++; {
	case i.deletionCount%deletionSampleCount != 0:
	case i.isCurrentStored:
		i.view.tree.RecordSkippedDeletions(i.view.version, keyspace, deletionSampleCount)
	default:
		i.view.skippedCount.Add(deletionSampleCount)
	}
}

func (i *Iterator) moveToNextKey() bool {
	if i.isStoredConsumed {
		i.hasStoredRow, i.isStoredConsumed = i.stored.Next(), false
		if !i.hasStoredRow {
			i.err = i.stored.Close()
		}
	}
	// order compares the cached key with the stored key. An exhausted side sorts last.
	order := -1
	switch {
	case i.hasStoredRow && i.hasCachedRow:
		order = bytes.Compare(i.cachedRow.Key, i.stored.GetRow().Key)
	case i.hasStoredRow:
		order = 1
	case i.err != nil || !i.hasCachedRow:
		return false
	}
	i.isStoredConsumed, i.isCurrentStored = order >= 0, order > 0
	if order > 0 {
		i.current = *i.stored.GetRow()
		return true
	}
	i.current = i.cachedRow
	i.cachedRow, i.hasCachedRow = i.merger.popRow()
	return true
}

// Key returns the current key, which must not be modified and is valid until Next or Close.
func (i *Iterator) Key() []byte { return i.current.Key }

// Value returns the current value, which must not be modified and is valid until Next or Close.
func (i *Iterator) Value() []byte { return i.current.Value }

// Err returns the error that ended the iteration early, if any.
func (i *Iterator) Err() error { return i.err }

// Close releases the iterator and returns Err. It can be called more than once.
func (i *Iterator) Close() error {
	if i.view != nil {
		err := cmp.Or(i.err, i.stored.Close())
		i.view.version.Release()
		*i = Iterator{err: err}
	}
	return i.err
}
