// Package chain stores an append-only RFC 6962 Merkle log in compressed,
// immutable segment files.
//
// Entries fill blocks and blocks fill segments, at boundaries that depend only
// on the entries and their sources, so the nodes of a company can exchange
// segments. Memory, open files and the time to open do not depend on the
// chain's length.
//
// A chain is not durable by itself. BeginFlush takes a Mark, Flush.Commit syncs
// the files up to it, and the owner then stores the mark and passes it to Open
// after a restart.
package chain

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// Limits and defaults.
const (
	// MaxEntryBytes is the length limit of one entry.
	MaxEntryBytes = 64 << 20
	// MaxSize is the limit on the number of entries.
	MaxSize = 1 << 60

	// DefaultBlockBytes trades compression against the cost of a random read;
	// see journal/chain-format.md.
	DefaultBlockBytes = 32 << 10
	// DefaultSegmentBytes is the uncompressed size at which a segment is sealed.
	DefaultSegmentBytes = 128 << 20

	maxBlockBytes = 1 << 20
)

// Errors that callers distinguish with errors.Is.
var (
	// ErrDamaged means that stored bytes are missing or fail their checks.
	ErrDamaged = damage.ErrDamaged
	// ErrOutOfRange means that an index or size exceeds the chain's size.
	ErrOutOfRange = errors.New("index is out of range")
	// ErrWrongSalt means that the chain was written with another salt function.
	ErrWrongSalt = errors.New("the chain was written under a different company secret")
	// ErrNotArchived is returned by an Archive that does not hold a segment.
	ErrNotArchived = damage.Errorf("segment is not in the archive")
	// ErrArchiveUnavailable is wrapped by a read whose request to the archive has failed.
	ErrArchiveUnavailable = errors.New("the archive cannot be read")
	// ErrClosed is returned after Close.
	ErrClosed = errors.New("chain is closed")
)

// Archive holds the sealed segments that have left the local disk.
// Each method accepts a later revision in place of that of the given segment.
type Archive interface {
	// OpenSegment returns ErrNotArchived if the segment is absent.
	OpenSegment(ctx context.Context, segment Segment) (SegmentFile, error)
	// FindSegment returns nil if the segment is present, without reading it, or ErrNotArchived.
	FindSegment(ctx context.Context, segment Segment) error
	// ListMissingSegments returns those of segments, which are in ascending order, that the archive does not hold.
	ListMissingSegments(ctx context.Context, segments []Segment) ([]Segment, error)
	// OpenCopy is an OpenCopyFunc: it reads what is intact of a damaged segment too.
	OpenCopy(ctx context.Context, segment Segment) (io.ReadCloser, error)
	// VerifyCopy reads a segment of source from the store, with no cache, and verifies it against its root.
	VerifyCopy(ctx context.Context, source *Chain, segment Segment) error
}

// Options configures a chain. The zero value is valid.
type Options struct {
	// KeepsTruncatedBlocks makes Open keep the blocks after its mark for GetTruncatedCopy.
	KeepsTruncatedBlocks bool
	// Salt salts the leaves. Nil leaves them unsalted.
	Salt SaltFunc
	// Codec compresses new blocks. The default is CodecZstd.
	Codec Codec
	// Locate is required by SetSources.
	Locate LocateFunc
	// BlockBytes and SegmentBytes are uncompressed sizes. They apply to a new
	// chain; an existing one keeps those in its mark.
	BlockBytes   int
	SegmentBytes int64
	// EntryCacheBytes limits the cache of the entries that Get has returned. Memory is allocated on demand.
	EntryCacheBytes int64
	// WritesInBackground moves compression and file writes from Append to a
	// goroutine. Only deterministic simulations leave it unset.
	WritesInBackground bool
	// Archive is consulted for a sealed segment that is not on the local disk.
	Archive Archive
	// Prefix, unless nil, supplies the entries that SkipTo and AppendAndSkip have skipped.
	Prefix Prefix
	// OnDamage is called with the number of a segment whose file or catalog record is damaged. It must
	// not block. RepairCatalog and RepairSegment repair the damage.
	OnDamage func(number uint64, cause error)
	// OnRevision, unless nil, is called by CommitRevision, and by Open if the chain has a revision. It must not block.
	OnRevision func()
}

func checkSizes(blockBytes int, segmentBytes int64) error {
	if blockBytes < 1 || blockBytes > maxBlockBytes {
		return fmt.Errorf("block size %d is outside [1, %d]", blockBytes, maxBlockBytes)
	}
	if limit := int64(blockBytes) * maxSegmentBlocks; segmentBytes < 1 || segmentBytes > limit {
		return fmt.Errorf("segment size %d is outside [1, %d]", segmentBytes, limit)
	}
	return nil
}

// Chain is an append-only Merkle log. One goroutine at a time may call Append,
// SetSources, SkipSourceBytes, BeginFlush and Close; all other methods are safe
// for concurrent use.
type Chain struct {
	// truncatedEnd, unless zero, is the end of the blocks in truncatedFileName. Only Open and Flush.Confirm use it.
	truncatedEnd uint64

	fs        vfs.FS
	directory string
	options   Options
	// gaps changes only in SkipTo and AppendAndSkip.
	gaps atomic.Pointer[gapList]
	// plans is never nil, and is replaced under mutex. A read loads it before it opens a file.
	plans atomic.Pointer[planList]

	cache        cache
	entries      entryCache
	pointReaders sync.Pool

	// catalogMutex is held for reading while catalog is in use, and for writing to close it.
	catalogMutex    sync.RWMutex
	catalog         vfs.File
	isCatalogClosed bool
	// catalogSyncMutex is held from a sync of catalog until its error is recorded.
	catalogSyncMutex sync.Mutex

	// recordMutex is held while a record of catalog is replaced. It is taken before catalogMutex.
	recordMutex sync.Mutex

	// repairSlot is full while the file or the revision of a segment is replaced. It is filled before writeMutex is taken.
	repairSlot chan struct{}

	// Only the goroutine that appends uses these.
	activeWeight int64
	cursor       sourceCursor

	// writeMutex is held while blocks are written, and guards this group. It is
	// taken before mutex.
	writeMutex  sync.Mutex
	encoder     blockEncoder
	frames      []byte
	writeBehind durable.WriteBehind
	unsynced    []*segmentHandle // sealed since the last BeginFlush
	flushedSize uint64           // tail.start at the last BeginFlush
	hasNewFiles bool             // a file was created since the last BeginFlush

	// mutex guards the rest. The holder of writeMutex reads active without it.
	mutex sync.Mutex
	// tree lacks the entries of tail that no caller has needed a hash of yet,
	// since hashing many together is cheaper.
	tree   frontier
	hasher treeHasher
	// tail holds the entries after the last full block. Its buffers are
	// append-only, and are reused only if no reader has seen them.
	tail         block
	isTailShared bool
	// queue holds the full blocks that are not written yet, oldest first.
	queue           []*queuedBlock
	queueWeight     int
	hasWriter       bool    // a goroutine is writing the queue
	hasSealingBlock bool    // a block that ends a segment was queued since the queue was last empty
	spareBlocks     []block // written, and never seen by a reader
	active          segmentView
	durableSize     uint64   // entries that a committed flush covers
	durableCount    uint64   // sealed segments that a committed flush covers
	durablePlans    planList // those of plans that a committed flush covers
	err             error
}

// Append copies entry to the end of the chain and returns its index. After a
// failed write the entries stay readable in memory, and Err and Flush.Commit
// report the failure.
func (c *Chain) Append(entry []byte) uint64 {
	if len(entry) > MaxEntryBytes {
		panic(fmt.Sprintf("chain: entry of %d bytes exceeds MaxEntryBytes (%d)", len(entry), MaxEntryBytes))
	}
	c.mutex.Lock()
	index := c.tail.getEnd()
	c.tail.data = append(c.tail.data, entry...)
	c.tail.ends = append(c.tail.ends, len(c.tail.data))
	if len(c.cursor.sources) > 0 {
		c.matchSourceLocked(entry)
	}
	c.endFullTailLocked()
	c.finishAppend()
	return index
}

// GetSize returns the number of entries.
func (c *Chain) GetSize() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.tail.getEnd()
}

// GetRoot returns the root hash of all entries, without I/O.
func (c *Chain) GetRoot() Hash {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateTreeLocked()
	return c.tree.computeRoot()
}

// updateTreeLocked adds the tail's unhashed entries to the tree and to the tail's spanning nodes.
func (c *Chain) updateTreeLocked() {
	leaves := c.hasher.hashLeaves(c.tree.size, c.tail.getEnd(), c.tail.getEntry)
	c.tail.spanning = c.tree.appendLeaves(leaves, &c.hasher, c.tail.start, c.tail.spanning)
}

// Err returns the first write or sync error, after which the chain cannot be
// flushed.
func (c *Chain) Err() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.err
}

func (c *Chain) recordError(err error) {
	if err == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err == nil {
		c.err = fmt.Errorf("write chain %s: %w", c.directory, err)
	}
}

// Close releases the files without flushing. Reads in progress finish or fail
// with ErrClosed.
func (c *Chain) Close() error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.mutex.Lock()
	handle := c.active.handle
	c.active.handle, c.err = nil, ErrClosed
	c.mutex.Unlock()
	if handle == nil {
		return nil
	}
	handle.release()
	for _, sealed := range c.unsynced {
		sealed.release()
	}
	c.unsynced = nil
	c.cache.close()
	c.catalogMutex.Lock()
	defer c.catalogMutex.Unlock()
	c.isCatalogClosed = true
	return c.catalog.Close()
}
