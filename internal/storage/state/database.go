package state

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// Layout of the Pebble database, version 1:
//
//	metadataPrefix                    -> formatVersion, then the number of parts as a uvarint
//	metadataPrefix and 32-bit index   -> that part of the caller's metadata
//	rowPrefix and key                 -> value
const (
	formatVersion  = 1
	metadataPrefix = 'm'
	rowPrefix      = 'r'
)

const (
	// stagingDirectoryName holds the tables of a Flush until Pebble has ingested them.
	stagingDirectoryName = "staging"

	// pebbleFormat is the last format with row-oriented tables, which take about 25% less CPU time
	// to write and compact than columnar ones (journal/state-store.md).
	pebbleFormat = pebble.FormatFlushableIngestExcises
	// level0CompactionThreshold starts a compaction after every fourth flush. A higher value saves
	// compaction time and makes each uncached read consult more tables.
	level0CompactionThreshold = 8

	bloomBitsPerKey  = 10
	targetTableBytes = 8 << 20
	// writeBackBytes is how much of a table is written before the kernel is asked to start
	// writing it back, so that the final sync does not stall the write-ahead log.
	writeBackBytes = 512 << 10
	// memTableBytes is small because all rows arrive by ingestion.
	memTableBytes = 64 << 10
	maxOpenTables = 1000
)

func (s *Store) openDatabase(blockCacheBytes int64, disableBackgroundWork bool) error {
	if err := durable.CreateDirectory(s.fs, s.directory); err != nil {
		return err
	}
	lock, err := pebble.LockDirectory(s.directory, s.fs)
	if err != nil {
		return fmt.Errorf("lock directory: %w", err)
	}
	s.pebbleOptions = s.createPebbleOptions(blockCacheBytes, disableBackgroundWork)
	s.pebbleOptions.Lock = lock
	if err = checkManifest(s.fs, s.directory); err == nil {
		s.database, err = pebble.Open(s.directory, s.pebbleOptions)
	}
	if err != nil {
		// Pebble does not mark every parse error or missing file as corruption.
		if s.Err() != nil {
			err = s.Err()
		} else if !errors.Is(err, ErrDamaged) && (errors.Is(err, fs.ErrNotExist) || !isSystemError(err)) {
			err = fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		return errors.Join(err, lock.Close())
	}
	if err := errors.Join(s.Err(), s.loadMetadata(), s.loadStoredBounds(), s.fs.RemoveAll(s.getStagingDirectory())); err != nil {
		return errors.Join(err, s.Close())
	}
	return nil
}

func (s *Store) createPebbleOptions(blockCacheBytes int64, disableBackgroundWork bool) *pebble.Options {
	options := &pebble.Options{
		FS:                          &manifestFS{FS: guardedFS{s.fs}, directory: s.directory, onFailure: func(err error) { _ = s.setError(err) }},
		FormatMajorVersion:          pebbleFormat,
		L0CompactionThreshold:       level0CompactionThreshold,
		DisableWAL:                  true,
		CacheSize:                   max(blockCacheBytes, 1),
		MemTableSize:                memTableBytes,
		MaxOpenFiles:                maxOpenTables,
		BytesPerSync:                writeBackBytes,
		DisableAutomaticCompactions: disableBackgroundWork,
		DisableTableStats:           disableBackgroundWork,
		Logger:                      pebbleLogger{},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if !errors.Is(err, pebble.ErrCancelledCompaction) {
					_ = s.setError(err)
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				_ = s.setError(fmt.Errorf("%w: table %s is corrupt or missing", ErrDamaged, info.Path))
			},
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	// Pebble's Get never consults the filters of the last level.
	options.Levels[len(options.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
	options.Experimental.SpanPolicyFunc = func(startKey []byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{}, getKeyspaceEnd(startKey), nil
	}
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = targetTableBytes
	}
	// An ingestion that is queued behind a memtable returns before it is durable.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.Experimental.ReadSamplingMultiplier = -1
	options.EnsureDefaults()
	return options
}

func (s *Store) getStagingDirectory() string {
	return s.fs.PathJoin(s.directory, stagingDirectoryName)
}

// readRow reads key from Pebble. The result owns its memory.
func (s *Store) readRow(key []byte) (row, error) {
	if err := s.acquireDatabase(); err != nil {
		return row{}, err
	}
	defer s.users.Done()
	databaseKey := encodeRowKey(key)
	value, err := s.getValue(databaseKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return row{key: databaseKey[1:], isDeleted: true}, nil
	}
	if err != nil {
		return row{}, err
	}
	return row{key: databaseKey[1:], value: value}, nil
}

func encodeRowKey(key []byte) []byte {
	return append(append(make([]byte, 0, 1+len(key)), rowPrefix), key...)
}

// getKeyspaceEnd returns the upper bound of the keyspace of databaseKey: the rows whose keys have
// the same first byte. No table spans two keyspaces. If a keyspace has ascending keys, as request
// ids do, its tables then need no compaction, and keyspaceBounds answers a lookup of a new key.
func getKeyspaceEnd(databaseKey []byte) []byte {
	switch {
	case len(databaseKey) < 2:
		return []byte{databaseKey[0], 0}
	case databaseKey[1] == math.MaxUint8:
		return []byte{databaseKey[0] + 1}
	}
	return []byte{databaseKey[0], databaseKey[1] + 1}
}

func markCorruption(err error) error {
	if pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

func isSystemError(err error) bool {
	_, isErrno := errors.AsType[syscall.Errno](err)
	return isErrno
}

// pebbleLogger drops Pebble's messages, which can contain private keys. Errors reach the caller
// through return values and the event listener.
type pebbleLogger struct{}

func (pebbleLogger) Infof(string, ...any)  {}
func (pebbleLogger) Errorf(string, ...any) {}

// Fatalf must not return. Pebble calls it for a broken invariant; manifestFS keeps failed writes
// from it. The arguments are not printed, because they can hold private keys.
func (pebbleLogger) Fatalf(format string, _ ...any) {
	panic("state store: Pebble reports a fatal error: " + format)
}
