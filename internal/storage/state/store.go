// Package state implements the ordered key-value store that holds contract state: a pointer-free
// write-back cache in front of package lsm. Writes become durable only through a Flush, atomically
// with caller-defined metadata. After a crash the caller replays the rest.
//
// The caller synchronizes a Store with its own sync.RWMutex. Put, Delete, ExpireRows, InstallRows,
// Prefetch, Preload and BeginFlush need the write lock. Get, GetCached, NewIterator, NewView,
// GetDirtyBytes and CountSkippedDeletions need either lock. All other methods need none.
package state

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/background"
	"github.com/nerova-freight/ledger/internal/storage/damage"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

// Size limits of a row. A larger write sets the sticky error.
const (
	MaxKeyBytes   = 1<<16 - 1
	MaxValueBytes = 64 << 20
)

// DefaultCacheBytes is the default of Options.CacheBytes.
const DefaultCacheBytes = 288 << 20

// DefaultResidentBytes is the default of Options.ResidentBytes.
const DefaultResidentBytes = 256 << 20

// NeverExpires is the bucket of a row that ExpireRows does not remove.
const NeverExpires = lsm.NeverExpires

var (
	// ErrDamaged reports a file that is missing, or has more damage than its parity can repair.
	ErrDamaged = damage.ErrDamaged
	// ErrClosed reports a call after Close.
	ErrClosed = lsm.ErrClosed
)

// Options configures Open. The zero value is valid.
type Options struct {
	// CacheBytes limits the row caches of all lanes together. Memory is allocated on demand.
	// Unflushed rows are never evicted, so the caller bounds them with GetDirtyBytes.
	CacheBytes int64
	// ResidentBytes limits the rows of KeepResident that are always in memory.
	ResidentBytes int64
	// The other fields are those of lsm.Options.
	IndexBytes, TableBytes int64
	ReserveBytes           int64
	ScannedKeyspaces       []byte
	DisableBackgroundWork  bool
	Budget                 *background.Budget
	OnRepair               func(cause error)
	ManifestCopyPath       string
}

// Store is one lane of an open state store. The lanes share their files and their sticky error. All
// rows whose keys have the same first byte must be read and written through one lane.
type Store struct {
	tree      *lsm.Tree
	lanes     []*Store
	laneIndex int
	cache     *rowCache
	// resident is nil unless KeepResident was called.
	resident      *residentRows
	residentBytes int64
	// sparse is nil unless TrackSparseKeys has succeeded.
	sparse   *sparseKeys
	expected expectedReads
	// expiries holds an lsm.Expiry for each keyspace.
	expiries [256]atomic.Uint64

	// pendingFills are the results of cache misses. Readers share the caller's lock and cannot change
	// the cache, so the next write inserts them. fillMutex orders the readers among themselves.
	fillMutex    sync.Mutex
	pendingFills []table.Row
	// queriedRows passes results of ReadStored to InstallRows.
	queriedRows chan LoadedRows

	// skippedCount counts the unflushed deletions that scans have skipped since the last BeginFlush.
	skippedCount *atomic.Int64
	// flushCount numbers the calls of BeginFlush.
	flushCount uint64
	// commitMutex serializes the commits and guards committedFlushNumber.
	commitMutex          sync.Mutex
	committedFlushNumber uint64
}

// Open is OpenLanes for one lane.
func Open(fs vfs.FS, directory string, options Options) (*Store, error) {
	stores, err := OpenLanes(fs, directory, options, 1)
	if err != nil {
		return nil, err
	}
	return stores[0], nil
}

// OpenLanes opens the store in directory, or creates an empty one, and returns its first laneCount
// lanes. The error wraps ErrDamaged if the files are corrupt or incomplete.
func OpenLanes(fs vfs.FS, directory string, options Options, laneCount int) ([]*Store, error) {
	if options.CacheBytes < 0 {
		return nil, fmt.Errorf("state option CacheBytes is negative: %d", options.CacheBytes)
	}
	tree, err := lsm.Open(fs, directory, lsm.Options{
		IndexBytes: options.IndexBytes, TableBytes: options.TableBytes, ReserveBytes: options.ReserveBytes,
		DisableBackgroundWork: options.DisableBackgroundWork, OnRepair: options.OnRepair,
		ManifestCopyPath: options.ManifestCopyPath, ScannedKeyspaces: options.ScannedKeyspaces, Budget: options.Budget,
	})
	if err != nil {
		return nil, fmt.Errorf("open state store %s: %w", directory, err)
	}
	stores := make([]*Store, laneCount)
	for laneIndex := range stores {
		cache := newRowCache(cmp.Or(options.CacheBytes, DefaultCacheBytes) / int64(laneCount))
		store := &Store{tree: tree, lanes: stores, laneIndex: laneIndex, cache: cache, skippedCount: new(atomic.Int64)}
		store.residentBytes = cmp.Or(options.ResidentBytes, DefaultResidentBytes)
		store.queriedRows = make(chan LoadedRows, maxQueriedRowCount)
		for keyspace := range store.expiries {
			store.expiries[keyspace].Store(uint64(tree.GetManifest().GetExpiry(byte(keyspace))))
		}
		stores[laneIndex] = store
	}
	return stores, nil
}

// GetTree returns the files of all lanes.
func (s *Store) GetTree() *lsm.Tree { return s.tree }

// GetMetadata returns the metadata of the last committed Flush, or nil if there is none.
// The caller must not modify it.
func (s *Store) GetMetadata() []byte {
	return s.tree.GetManifest().GetMetadata(s.laneIndex)
}

// ListAttachments returns the names of the attachments of the last committed Flush, in order.
func (s *Store) ListAttachments() []string {
	return s.tree.GetManifest().ListAttachments(s.laneIndex)
}

// ReadAttachment passes a committed attachment to read, without buffering, and then verifies it. If
// it was damaged and can be repaired, read is called a second time.
func (s *Store) ReadAttachment(name string, read func(content io.Reader, size int64) error) error {
	version := s.tree.AcquireVersion()
	defer version.Release()
	return version.ReadAttachment(s.laneIndex, name, read)
}

// Put sets key to value. It copies both, and reads the disk only for a row of KeepResident that is not in memory.
func (s *Store) Put(key, value []byte) {
	s.writeRow(key, value, false)
}

// Delete removes key, if it exists.
func (s *Store) Delete(key []byte) {
	s.writeRow(key, nil, true)
}

func (s *Store) writeRow(key, value []byte, isDeleted bool) {
	if rowKey := s.resident.findRowKey(key); rowKey != nil {
		s.writeResidentRow(rowKey, value)
		return
	}
	if len(key) > MaxKeyBytes || len(value) > MaxValueBytes {
		_ = s.tree.SetError(fmt.Errorf("row with a key of %d bytes and a value of %d bytes exceeds the limits %d and %d",
			len(key), len(value), MaxKeyBytes, MaxValueBytes))
		return
	}
	if !isDeleted && s.sparse.coversKey(key) {
		s.sparse.addKey(key)
	}
	if len(s.pendingFills) > 0 {
		for _, fill := range s.pendingFills {
			if !bytes.Equal(fill.Key, key) {
				s.cache.fill(&fill)
			}
		}
		clear(s.pendingFills)
		s.pendingFills = s.pendingFills[:0]
	}
	s.cache.write(key, value, isDeleted)
}

// ExpireRows removes the rows whose keys start with keyspace and whose buckets are below
// firstLiveBucket, in constant time. Each value of that keyspace must start with its bucket as a
// uvarint, and the first call must precede the first Put. A lower firstLiveBucket than before has no
// effect.
func (s *Store) ExpireRows(keyspace byte, firstLiveBucket uint64) {
	expiry := &s.expiries[keyspace]
	expiry.Store(max(expiry.Load(), uint64(lsm.NewExpiry(firstLiveBucket))))
}

func (s *Store) getExpiry(key []byte) lsm.Expiry {
	return lsm.Expiry(s.expiries[lsm.GetKeyspace(key)].Load())
}

func (s *Store) copyExpiries() (expiries [256]lsm.Expiry) {
	for keyspace := range expiries {
		expiries[keyspace] = lsm.Expiry(s.expiries[keyspace].Load())
	}
	return expiries
}

// GetDirtyBytes returns the memory taken by the rows written since the last BeginFlush.
func (s *Store) GetDirtyBytes() int64 {
	return s.cache.bytesSinceSeal
}

// CountSkippedDeletions returns how many unflushed deletions scans have skipped since the last BeginFlush.
func (s *Store) CountSkippedDeletions() int64 { return s.skippedCount.Load() }

// Err returns the first error of Get, a write, a flush or a merge, or the first damage that could not
// be repaired. Once it is set, results may be incomplete and no Flush commits.
func (s *Store) Err() error { return s.tree.Err() }

// Close closes all lanes. It waits for running commits, and discards the writes that no committed
// Flush includes.
func (s *Store) Close() error {
	err := s.tree.Close()
	for _, lane := range s.lanes {
		if lane.resident != nil {
			lane.resident.Close()
		}
	}
	return err
}
