package state

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// Iterator visits a key range in ascending order, as it was when NewIterator was called. It is used
// by one goroutine, without the caller's lock, and must be closed:
//
//	for iterator.Next() {
//		use(iterator.Key(), iterator.Value())
//	}
//	err := iterator.Close()
type Iterator struct {
	store     *Store
	bounds    keyRange
	unflushed unflushedRows
	// stored is nil if the iterator is closed, failed to open or has an empty range.
	stored *pebble.Iterator
	merger *rowMerger

	cachedRow    row
	hasCachedRow bool
	// isStoredConsumed means that stored is still at a key which Next has handled.
	isStoredConsumed bool

	current row
	err     error
}

// NewIterator returns an iterator over [start, end). A nil end is unbounded. It does no I/O and no
// sorting, which happen in the first call of Next.
func (s *Store) NewIterator(start, end []byte) *Iterator {
	if end != nil && bytes.Compare(start, end) >= 0 {
		return &Iterator{}
	}
	if err := s.acquireDatabase(); err != nil {
		return &Iterator{err: err}
	}
	options := pebble.IterOptions{LowerBound: encodeRowKey(start), UpperBound: []byte{rowPrefix + 1}}
	bounds := keyRange{start: options.LowerBound[1:]}
	if end != nil {
		options.UpperBound = encodeRowKey(end)
		bounds.end = options.UpperBound[1:]
	}
	// The order matters: Pebble's view must include every chunk that the snapshot omits as flushed.
	unflushed := s.cache.snapshotUnflushedRows()
	stored, err := s.database.NewIter(&options)
	if err != nil {
		s.users.Done()
		return &Iterator{err: s.setError(err)}
	}
	return &Iterator{store: s, bounds: bounds, unflushed: unflushed, stored: stored}
}

// Next moves to the next row and reports whether there is one. See Err after it returns false.
func (i *Iterator) Next() bool {
	if i.stored == nil || i.err != nil {
		return false
	}
	if i.merger == nil {
		i.merger = newRowMerger(i.unflushed, i.bounds)
		i.cachedRow, i.hasCachedRow = i.merger.popRow()
		i.stored.First()
	}
	for i.moveToNextKey() {
		if !i.current.isDeleted {
			return true
		}
	}
	return false
}

func (i *Iterator) moveToNextKey() bool {
	if i.isStoredConsumed {
		i.stored.Next()
		i.isStoredConsumed = false
	}
	// order compares the cached key with the stored key. An exhausted side sorts last.
	order := -1
	switch {
	case i.stored.Valid() && i.hasCachedRow:
		order = bytes.Compare(i.cachedRow.key, i.stored.Key()[1:])
	case i.stored.Valid():
		order = 1
	case !i.checkError(i.stored.Error()) || !i.hasCachedRow:
		return false
	}
	i.isStoredConsumed = order >= 0
	if order <= 0 {
		i.current = i.cachedRow
		i.cachedRow, i.hasCachedRow = i.merger.popRow()
		return true
	}
	value, err := i.stored.ValueAndErr()
	i.current = row{key: i.stored.Key()[1:], value: value}
	return i.checkError(err)
}

// checkError records err, if any, and reports whether it is nil.
func (i *Iterator) checkError(err error) bool {
	if err != nil && i.err == nil {
		i.err = i.store.setError(err)
	}
	return err == nil
}

// Key returns the current key, which must not be modified and is valid until Next or Close.
func (i *Iterator) Key() []byte { return i.current.key }

// Value returns the current value, which must not be modified and is valid until Next or Close.
func (i *Iterator) Value() []byte { return i.current.value }

// Err returns the error that ended the iteration early, if any.
func (i *Iterator) Err() error { return i.err }

// Close releases the iterator and returns Err. It can be called more than once.
func (i *Iterator) Close() error {
	if i.stored != nil {
		i.checkError(i.stored.Close())
		i.store.users.Done()
		*i = Iterator{err: i.err}
	}
	return i.err
}
