package state

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

const (
	// maxPendingFillCount limits the rows that Get queues for the cache between two writes.
	maxPendingFillCount = 256
	// LoadRows uses a goroutine for each keysPerLoader keys, and at most maxLoaderCount.
	keysPerLoader  = 4
	maxLoaderCount = 16
	// maxLoadedBytes limits the values of one LoadRows. Get reads the remaining rows one at a time.
	maxLoadedBytes = 16 << 20
	// ReadStored queues at most maxQueriedRowCount rows of up to maxQueriedRowBytes for the cache.
	maxQueriedRowCount = 16
	maxQueriedRowBytes = 1 << 10
)

// Get returns the value of key. The value must not be modified and is valid until the next write.
// A failed read reports found as false and sets the sticky error, so the caller must check Err
// before it exposes anything derived from the result.
func (s *Store) Get(key []byte) (value []byte, found bool) {
	value, found, isKnown := s.GetCached(key)
	if isKnown {
		return value, found
	}
	if rowKey := s.resident.findRowKey(key); rowKey != nil {
		row, found, err := s.resident.ReadFlushed(nil, rowKey)
		if err != nil {
			_ = s.tree.SetError(err)
		}
		return row, found
	}
	stored, err := s.readRow(bytes.Clone(key))
	if err != nil {
		_ = s.tree.SetError(err)
		return nil, false
	}
	s.fillMutex.Lock()
	if len(s.pendingFills) < maxPendingFillCount && len(key) <= MaxKeyBytes {
		s.pendingFills = append(s.pendingFills, stored)
	}
	s.fillMutex.Unlock()
	return getLiveValue(stored, s.getExpiry(key))
}

// GetCached is Get without I/O. isKnown is false if the answer needs a read from the disk.
func (s *Store) GetCached(key []byte) (value []byte, found, isKnown bool) {
	if rowKey := s.resident.findRowKey(key); rowKey != nil {
		return s.resident.Peek(rowKey)
	}
	if s.sparse.coversKey(key) && !s.sparse.mayContain(key) {
		return nil, false, true
	}
	value, isDeleted, isCached := s.cache.lookUp(key)
	if !isCached {
		return nil, false, !s.tree.GetManifest().MayContain(key)
	}
	value, found = getLiveValue(table.Row{Value: value, IsDeleted: isDeleted}, s.getExpiry(key))
	return value, found, true
}

// RemoveAbsentKeys deletes from keys those for which LoadRows would not read the disk. It needs no lock.
func (s *Store) RemoveAbsentKeys(keys [][]byte) [][]byte {
	return s.tree.GetManifest().RemoveAbsentKeys(keys)
}

// RemoveCachedKeys deletes from keys those whose rows are cached, or excluded by the filter of TrackSparseKeys. It
// needs either lock.
func (s *Store) RemoveCachedKeys(keys [][]byte) [][]byte {
	return slices.DeleteFunc(keys, func(key []byte) bool {
		if s.sparse.coversKey(key) && !s.sparse.mayContain(key) {
			return true
		}
		_, _, isCached := s.cache.lookUp(key)
		return isCached
	})
}

// ReadStored returns a copy of the value of key in the last committed Flush. After GetCached has
// not known key, that is the value at the time of that call or a later one. The next InstallRows may cache the row,
// because one that every query reads, but no transaction, would otherwise stay on the disk.
func (s *Store) ReadStored(key []byte) (value []byte, found bool, err error) {
	if rowKey := s.resident.findRowKey(key); rowKey != nil {
		value, found, err = s.resident.ReadFlushed(nil, rowKey)
		return value, found, convertResidentError(err)
	}
	flushedSequence := s.cache.flushedSequence.Load()
	stored, err := s.readRow(key)
	value, found = getLiveValue(stored, s.getExpiry(key))
	if found && err == nil && len(key)+len(value) <= maxQueriedRowBytes {
		select {
		case s.queriedRows <- LoadedRows{[]table.Row{{Key: bytes.Clone(key), Value: bytes.Clone(value)}}, flushedSequence}:
		default:
		}
	}
	return value, found, err
}

func (s *Store) readRow(key []byte) (table.Row, error) {
	version := s.tree.AcquireVersion()
	defer version.Release()
	return version.ReadRow(key)
}

func getLiveValue(row table.Row, expiry lsm.Expiry) (value []byte, found bool) {
	if row.IsDeleted || expiry.CoversValue(row.Value) {
		return nil, false
	}
	return row.Value, true
}

// LoadedRows is the result of LoadRows.
type LoadedRows struct {
	rows []table.Row
	// flushedSequence is the cache's at the start of the load. rows reflect all chunks up to it.
	flushedSequence uint64
}

// LoadRows reads the stored rows of keys in parallel, for InstallRows, until their values reach
// maxLoadedBytes. It retains the keys. After a failed read it returns no rows, and leaves the error to a later Get.
func (s *Store) LoadRows(keys [][]byte) LoadedRows {
	flushedSequence := s.cache.flushedSequence.Load()
	version := s.tree.AcquireVersion()
	defer version.Release()
	var rows []table.Row
	for _, key := range keys {
		if len(key) <= MaxKeyBytes && version.MayContain(key) {
			rows = append(rows, table.Row{Key: key})
		}
	}
	if len(rows) == 0 {
		return LoadedRows{}
	}
	slices.SortFunc(rows, func(left, right table.Row) int { return bytes.Compare(left.Key, right.Key) })
	rows = slices.CompactFunc(rows, func(left, right table.Row) bool { return bytes.Equal(left.Key, right.Key) })
	return LoadedRows{rows: readRows(version, rows), flushedSequence: flushedSequence}
}

// readRows replaces each of the first rows with the stored row of its key, and returns those. It returns nil if a read
// has failed.
func readRows(version *lsm.Version, rows []table.Row) []table.Row {
	var startedCount, byteCount atomic.Int64
	var hasFailed atomic.Bool
	readRemainingRows := func() {
		for byteCount.Load() < maxLoadedBytes {
			index := startedCount.Add(1) - 1
			if index >= int64(len(rows)) {
				return
			}
			stored, err := version.ReadRow(rows[index].Key)
			rows[index] = stored
			byteCount.Add(int64(len(stored.Value)))
			if err != nil {
				hasFailed.Store(true)
			}
		}
	}
	var loaders sync.WaitGroup
	for range min(len(rows)/keysPerLoader, maxLoaderCount) - 1 {
		loaders.Go(readRemainingRows)
	}
	readRemainingRows()
	loaders.Wait()
	if hasFailed.Load() {
		return nil
	}
	return rows[:min(len(rows), int(startedCount.Load()))]
}

// InstallRows caches the loaded rows, and recent results of ReadStored, whose keys have not been written since.
func (s *Store) InstallRows(loaded LoadedRows) {
	for range len(s.queriedRows) {
		s.fillUnwrittenRows(<-s.queriedRows)
	}
	s.fillUnwrittenRows(loaded)
}

func (s *Store) fillUnwrittenRows(loaded LoadedRows) {
	for index := range loaded.rows {
		if s.cache.reclaimedSequence > loaded.flushedSequence {
			return // A newer row may have been flushed and evicted, also by an earlier fill of this loop.
		}
		s.cache.fill(&loaded.rows[index])
	}
}

// Preload caches the rows of [start, end), within one keyspace, until half the cache is full. That
// costs a tenth of reading each by itself. It skips a keyspace that is larger than the cache. It must
// be called before the first write. A failure sets the sticky error.
func (s *Store) Preload(start, end []byte) {
	cache := s.cache
	if s.tree.GetManifest().GetKeyspaceBytes(lsm.GetKeyspace(start)) > cache.limitBytes {
		return
	}
	iterator := s.NewIterator(start, end)
	for cache.indexBytes+cache.clean.allocatedBytes < cache.limitBytes/2 && iterator.Next() {
		cache.fill(&iterator.current)
	}
	if err := iterator.Close(); err != nil {
		_ = s.tree.SetError(err)
	}
}
