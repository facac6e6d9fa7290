// Package state implements the ordered key-value store that holds contract state: Pebble without
// its write-ahead log, behind a pointer-free write-back cache. Writes become durable only through a
// Flush, atomically with caller-defined metadata. After a crash the caller replays the rest.
//
// The caller synchronizes a Store with its own sync.RWMutex. Put, Delete, Prefetch and BeginFlush
// need the write lock. Get, NewIterator and GetDirtyBytes need either lock. Flush.Commit, the methods
// of an Iterator and all other methods need none.
package state

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Size limits of a row. A larger write sets the sticky error.
const (
	MaxKeyBytes   = 1<<16 - 1
	MaxValueBytes = 64 << 20
)

// DefaultCacheBytes is the default of Options.CacheBytes.
const DefaultCacheBytes = 384 << 20

// maxPendingFillCount limits the rows that Get queues for the cache between two writes.
const maxPendingFillCount = 256

var (
	// ErrDamaged reports a file that is missing or fails its checksum.
	ErrDamaged = errors.New("state store is damaged")
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("state store is closed")
)

// Options configures Open. The zero value is valid.
type Options struct {
	// CacheBytes limits the row cache and Pebble's block cache together. Memory is allocated on
	// demand. Unflushed rows are never evicted, so the caller bounds them with GetDirtyBytes.
	CacheBytes int64
	// DisableBackgroundWork turns off compactions and table statistics, so that only calls of the
	// Store change the file system's contents. It is off because reads then slow down with every
	// flush. Set it for a simulation, a crash test, or a copy that is only verified (journal/design-review.md).
	DisableBackgroundWork bool
}

// Store is an open state store.
type Store struct {
	fs            vfs.FS
	directory     string
	database      *pebble.DB
	pebbleOptions *pebble.Options
	cache         *rowCache
	// storedBounds covers the rows of a Flush before Pebble has them.
	storedBounds atomic.Pointer[keyspaceBounds]

	// pendingFills are the results of cache misses. Readers share the caller's lock and cannot change
	// the cache, so the next write inserts them. fillMutex orders the readers among themselves.
	fillMutex    sync.Mutex
	pendingFills []row

	// flushCount numbers the calls of BeginFlush.
	flushCount uint64
	// commitMutex serializes Flush.Commit and guards committedFlushNumber.
	commitMutex          sync.Mutex
	committedFlushNumber uint64
	metadata             atomic.Pointer[[]byte]

	err atomic.Pointer[error]

	// users counts the operations and iterators that use database. closeMutex guards isClosed.
	closeMutex sync.Mutex
	isClosed   bool
	users      sync.WaitGroup
}

// Open opens the store in directory, or creates an empty one. It may be given a directory that
// CreateCheckpoint wrote. The error wraps ErrDamaged if the files are corrupt or incomplete.
func Open(fs vfs.FS, directory string, options Options) (*Store, error) {
	if options.CacheBytes < 0 {
		return nil, fmt.Errorf("state option CacheBytes is negative: %d", options.CacheBytes)
	}
	cacheBytes := cmp.Or(options.CacheBytes, DefaultCacheBytes)
	blockCacheBytes := cacheBytes / 4
	store := &Store{fs: fs, directory: directory, cache: newRowCache(cacheBytes - blockCacheBytes)}
	if err := store.openDatabase(blockCacheBytes, options.DisableBackgroundWork); err != nil {
		return nil, fmt.Errorf("open state store %s: %w", directory, err)
	}
	return store, nil
}

// GetMetadata returns the metadata of the last committed Flush, or nil if there is none.
// The caller must not modify it.
func (s *Store) GetMetadata() []byte {
	return *s.metadata.Load()
}

// Get returns the value of key. The value must not be modified and is valid until the next write.
// A failed read reports found as false and sets the sticky error, so the caller must check Err
// before it exposes anything derived from the result.
func (s *Store) Get(key []byte) (value []byte, found bool) {
	if value, isDeleted, isCached := s.cache.lookUp(key); isCached {
		return value, !isDeleted
	}
	if !s.storedBounds.Load().mayContain(key) {
		return nil, false
	}
	stored, err := s.readRow(key)
	if err != nil {
		_ = s.setError(err)
		return nil, false
	}
	s.fillMutex.Lock()
	if len(s.pendingFills) < maxPendingFillCount && len(key) <= MaxKeyBytes {
		s.pendingFills = append(s.pendingFills, stored)
	}
	s.fillMutex.Unlock()
	return stored.value, !stored.isDeleted
}

// Put sets key to value. It copies both and never reads the disk.
func (s *Store) Put(key, value []byte) {
	s.writeRow(key, value, false)
}

// Delete removes key, if it exists.
func (s *Store) Delete(key []byte) {
	s.writeRow(key, nil, true)
}

func (s *Store) writeRow(key, value []byte, isDeleted bool) {
	if len(key) > MaxKeyBytes || len(value) > MaxValueBytes {
		_ = s.setError(fmt.Errorf("row with a key of %d bytes and a value of %d bytes exceeds the limits %d and %d",
			len(key), len(value), MaxKeyBytes, MaxValueBytes))
		return
	}
	if len(s.pendingFills) > 0 {
		for _, fill := range s.pendingFills {
			if !bytes.Equal(fill.key, key) {
				s.cache.fill(&fill)
			}
		}
		clear(s.pendingFills)
		s.pendingFills = s.pendingFills[:0]
	}
	s.cache.write(key, value, isDeleted)
}

// Preload caches the rows of [start, end) until half the cache is full, at a tenth of the cost of
// reading each by itself. It skips a range that is far larger than the cache. It must be called before
// the first write, and needs the write lock. A failure sets the sticky error.
func (s *Store) Preload(start, end []byte) {
	cache := s.cache
	diskBytes, err := s.database.EstimateDiskUsage(encodeRowKey(start), encodeRowKey(end))
	if err != nil {
		_ = s.setError(err)
	}
	if err != nil || int64(diskBytes) > cache.limitBytes {
		return
	}
	iterator := s.NewIterator(start, end)
	for cache.indexBytes+cache.clean.allocatedBytes < cache.limitBytes/2 && iterator.Next() {
		cache.fill(&iterator.current)
	}
	_ = iterator.Close() // It has set the sticky error.
}

// GetDirtyBytes returns the memory taken by the rows written since the last BeginFlush.
func (s *Store) GetDirtyBytes() int64 {
	return s.cache.bytesSinceSeal
}

// Err returns the first error of any read, write, flush or compaction. Once it is set, results may
// be incomplete and no Flush commits.
func (s *Store) Err() error {
	if err := s.err.Load(); err != nil {
		return *err
	}
	return nil
}

// setError records err as the sticky error, unless there is one, and returns the sticky error.
func (s *Store) setError(err error) error {
	err = fmt.Errorf("state store %s: %w", s.directory, markCorruption(err))
	s.err.CompareAndSwap(nil, &err)
	return s.Err()
}

// CreateCheckpoint creates directory, which must not exist, as a durable copy of the last committed
// Flush. It hard-links the tables, so it is fast and initially takes almost no space.
func (s *Store) CreateCheckpoint(directory string) error {
	if err := s.acquireDatabase(); err != nil {
		return err
	}
	defer s.users.Done()
	if err := s.database.Checkpoint(directory); err != nil {
		return fmt.Errorf("create state checkpoint %s: %w", directory, err)
	}
	return s.Err()
}

// Close waits for running commits and for all iterators to be closed, and releases the files.
// It discards the writes that no committed Flush includes.
func (s *Store) Close() error {
	s.closeMutex.Lock()
	wasClosed := s.isClosed
	s.isClosed = true
	s.closeMutex.Unlock()
	if wasClosed {
		return nil
	}
	s.users.Wait()
	return errors.Join(s.database.Close(), s.pebbleOptions.Lock.Close())
}

// acquireDatabase keeps the database open until the caller calls s.users.Done.
func (s *Store) acquireDatabase() error {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	if s.isClosed {
		return ErrClosed
	}
	s.users.Add(1)
	return nil
}
