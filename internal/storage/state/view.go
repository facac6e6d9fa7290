package state

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/storage/rowtable"
)

// View is a Store as it was when NewView was called. It is safe for concurrent use without the
// caller's lock. It keeps the unflushed rows in memory and the tables on the disk until it is closed.
// Once it or the Store is closed, its reads return ErrClosed.
type View struct {
	tree      *lsm.Tree
	unflushed unflushedRows
	version   *lsm.Version
	expiries  [256]lsm.Expiry
	isClosed  atomic.Bool
	// skippedCount is the Store's when the view was taken.
	skippedCount *atomic.Int64
	// resident and residentSnapshot are nil unless KeepResident was called.
	resident         *residentRows
	residentSnapshot *rowtable.Snapshot
}

// NewView does no I/O and no sorting.
func (s *Store) NewView() *View {
	view := s.captureView()
	// A view is read many times, so the rows of the open chunk are sorted once too.
	view.unflushed.sealedChunks = append(view.unflushed.sealedChunks, &chunk{data: view.unflushed.openRows})
	view.unflushed.openRows = nil
	if s.resident != nil {
		view.resident, view.residentSnapshot = s.resident, s.resident.TakeSnapshot()
	}
	return view
}

func (s *Store) captureView() *View {
	// The order matters: the version must include every chunk that the snapshot omits as flushed.
	unflushed := s.cache.snapshotUnflushedRows()
	return &View{
		tree: s.tree, unflushed: unflushed, version: s.tree.AcquireVersion(), expiries: s.copyExpiries(),
		skippedCount: s.skippedCount,
	}
}

// GetUnflushedBytes returns the size of the rows that the view keeps in memory.
func (v *View) GetUnflushedBytes() (byteCount int) {
	for _, pinned := range v.unflushed.sealedChunks {
		byteCount += len(pinned.data)
	}
	return byteCount
}

// retainVersion keeps the tables until the caller releases v.version.
func (v *View) retainVersion() error {
	if v.isClosed.Load() || v.tree.IsClosed() || !v.version.TryRetain() {
		return ErrClosed
	}
	return nil
}

// Get returns a copy of the value of key.
func (v *View) Get(key []byte) (value []byte, found bool, err error) {
	if err := v.retainVersion(); err != nil {
		return nil, false, err
	}
	defer v.version.Release()
	if rowKey := v.resident.findRowKey(key); rowKey != nil {
		return v.getResidentRow(rowKey)
	}
	expiry := v.expiries[lsm.GetKeyspace(key)]
	for _, searched := range slices.Backward(v.unflushed.sealedChunks) {
		offsets := searched.getSortedOffsets()
		compareKeys := func(offset uint32, key []byte) int { return bytes.Compare(searched.data.getKey(offset), key) }
		if index, isUnflushed := slices.BinarySearchFunc(offsets, key, compareKeys); isUnflushed {
			value, found = getLiveValue(searched.data.getRow(offsets[index]), expiry)
			return bytes.Clone(value), found, nil
		}
	}
	stored, err := v.version.ReadRow(key)
	value, found = getLiveValue(stored, expiry)
	return value, found, err
}

// Close releases the view. Its open iterators stay valid. It can be called more than once.
func (v *View) Close() {
	if v.isClosed.Swap(true) {
		return
	}
	v.version.Release()
	if v.residentSnapshot != nil {
		v.residentSnapshot.Release()
	}
}
