// Package keyindex finds the entries of the private chain that wrote a record, without scanning the chain.
//
// The chain's writer passes each new entry to the index. Those that it has missed, as after a restart, are read from
// the chain. Its rows are stored with the state, and so are copied, backed up and repaired with it:
//
//	Keyspace                                      -> the number of indexed entries, and the start and end of each gap
//	Keyspace, the key's hash, the inverted index  -> the distances to later entries with that hash
//
// Only flushed entries are stored, because a restore from a backup replaces the others. Those are indexed in memory.
package keyindex

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/semaphore"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/storage/table"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// Keyspace is the first byte of the index's keys. No lane writes it.
	Keyspace = 'h'

	hashBytes  = 6
	indexBytes = 6
	// maxRowIndexCount bounds the row of a busy record.
	maxRowIndexCount = 1024
	// defaultBatchSize is the least number of writes that are stored at once.
	defaultBatchSize = 256 << 10
	// stepEntryCount is the number of entries, about 1 ms of work, that are indexed under the lock at once.
	stepEntryCount = 2048
	// backfillShare of the background budget lets the index keep up with the largest write rate.
	backfillShare = 0.25
)

// write is the hash of a written key, with the index of its entry.
type write struct{ hash, index uint64 }

// Index is safe for concurrent use.
type Index struct {
	// BatchSize can be changed before the first use.
	BatchSize int

	tree     *lsm.Tree
	chain    *chain.Chain
	archived *cold.Store
	// requestedSize is the largest size that a caller has waited for, and size the number of indexed entries.
	requestedSize, size atomic.Uint64
	// lastChainSize is the size of the chain at the last ExtendBy, or at New.
	lastChainSize atomic.Uint64
	appended      appendedWrites

	// lock guards the rest. It can be held during a read from the archive.
	lock     *semaphore.Weighted
	isLoaded bool
	// storedSize and gaps are the contents of the first row.
	storedSize uint64
	gaps       []gap
	// recent holds the writes of the indexed entries that are not stored, oldest first.
	recent []write
}

// New returns the index of source. It does no I/O.
func New(tree *lsm.Tree, source *chain.Chain, archived *cold.Store) *Index {
	index := &Index{
		BatchSize: defaultBatchSize, tree: tree, chain: source, archived: archived, lock: semaphore.NewWeighted(1),
	}
	index.lastChainSize.Store(source.GetSize())
	return index
}

func hashKey(key []byte) uint64 { return xxhash.Sum64(key) &^ (1<<(64-8*hashBytes) - 1) }

func appendRowKey(buffer []byte, oldest write) []byte {
	var encoded [16]byte
	binary.BigEndian.PutUint64(encoded[:], oldest.hash)
	binary.BigEndian.PutUint64(encoded[8:], ^oldest.index)
	return append(append(append(buffer, Keyspace), encoded[:hashBytes]...), encoded[len(encoded)-indexBytes:]...)
}

// GetSize returns the number of indexed entries.
func (x *Index) GetSize() uint64 { return x.size.Load() }

// ExtendTo indexes the first size entries. If ctx ends first, the next ExtendBy continues.
func (x *Index) ExtendTo(ctx context.Context, size uint64) error {
	x.requestedSize.Store(max(x.requestedSize.Load(), size))
	return x.runSteps(ctx, size)
}

func (x *Index) runSteps(ctx context.Context, size uint64) error {
	for job := x.tree.GetBudget().NewJob(); x.GetSize() < size; job.Yield(x.getMinShare()) {
		if err := x.runStep(ctx, size); err != nil {
			return err
		}
	}
	return nil
}

// getMinShare returns the least share of the background budget. A query that waits for the index gets no pauses.
func (x *Index) getMinShare() float64 {
	if x.GetSize() < x.requestedSize.Load() {
		return 1
	}
	return backfillShare
}

// ExtendBy indexes all that ExtendTo was asked for. Unless entryCount is 0, it also indexes up to that many entries
// more than the chain has gained since the last call, so that the backlog shrinks at any write rate.
func (x *Index) ExtendBy(ctx context.Context, entryCount uint64) error {
	chainSize := x.chain.GetSize()
	if err := x.runStep(ctx, 0); err != nil {
		return err
	}
	if entryCount > 0 {
		entryCount += chainSize - min(chainSize, x.lastChainSize.Swap(chainSize))
	}
	return x.runSteps(ctx, max(x.requestedSize.Load(), min(x.GetSize()+entryCount, chainSize)))
}

func (x *Index) runStep(ctx context.Context, size uint64) error {
	if err := x.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer x.lock.Release(1)
	if err := x.loadSize(); err != nil {
		return err
	}
	if x.skipExportedEntries(); x.GetSize() < size {
		x.takeAppendedWrites()
	}
	start := x.GetSize()
	end, err := x.readWrites(ctx, start, max(start, min(size, start+stepEntryCount)), &x.recent)
	if x.size.Store(end); errors.Is(err, chain.ErrDamaged) {
		return x.addGap(ctx, err)
	}
	if err != nil || len(x.recent) < x.BatchSize {
		return err
	}
	return x.storeFlushedWrites(x.BatchSize)
}

// readWrites appends the writes of the entries [start, end) to writes. It returns end, or the index that has failed.
func (x *Index) readWrites(ctx context.Context, start, end uint64, writes *[]write) (next uint64, _ error) {
	next = start
	var entry ledger.Entry
	err := x.chain.Read(ctx, start, end, func(index uint64, data []byte) (err error) {
		if entry, err = ledger.DecodeEntry(data); err == nil {
			err = records.VisitWrittenKeys(&entry, func(key []byte) {
				*writes = append(*writes, write{hashKey(key), index})
			})
		}
		if err != nil {
			return fmt.Errorf("private entry %d: %w", index, err)
		}
		next = index + 1
		return nil
	})
	return next, err
}

func (x *Index) loadSize() error {
	if x.isLoaded {
		return nil
	}
	version := x.tree.AcquireVersion()
	defer version.Release()
	row, err := version.ReadRow([]byte{Keyspace})
	x.storedSize, x.gaps = decodeSizeRow(row.Value)
	x.size.Store(x.storedSize)
	x.isLoaded = err == nil
	return err
}

// storeFlushedWrites does nothing for fewer than minCount writes.
func (x *Index) storeFlushedWrites(minCount int) error {
	size := min(x.GetSize(), x.chain.GetDurableSize())
	count := countWritesBefore(x.recent, size)
	if count < minCount {
		return nil
	}
	err := x.commitRows(size, x.gaps, x.recent[:count])
	if err == nil {
		x.recent = slices.Clone(x.recent[count:])
	}
	return err
}

// commitRows adds writes, and replaces storedSize and gaps.
func (x *Index) commitRows(size uint64, gaps []gap, writes []write) error {
	rows := iterateRows(encodeSizeRow(size, gaps), slices.Compact(sortByHash(writes)))
	err := x.tree.Commit(&lsm.Batch{LaneIndex: lsm.NoLane, Rows: rows})
	if err == nil {
		x.storedSize, x.gaps = size, gaps
	}
	return err
}

// iterateRows yields the first row, and those of sorted writes.
func iterateRows(sizeRow []byte, writes []write) iter.Seq2[table.Row, error] {
	return func(yield func(table.Row, error) bool) {
		row := table.Row{Key: []byte{Keyspace}, Value: sizeRow}
		for yield(row, nil) && len(writes) > 0 {
			count := 1
			for count < min(len(writes), maxRowIndexCount) && writes[count].hash == writes[0].hash {
				count++
			}
			row.Key, row.Value = appendRowKey(row.Key[:0], writes[count-1]), row.Value[:0]
			for older := count - 1; older > 0; older-- {
				row.Value = binary.AppendUvarint(row.Value, writes[older-1].index-writes[older].index)
			}
			writes = writes[count:]
		}
	}
}

// ListIndexes returns the last maxCount indexes below end of the entries that may have written key, in descending
// order. ExtendTo must have reached end, which is positive. The result ends early at a gap, with its last index below
// end, because any of its entries may have written key.
func (x *Index) ListIndexes(ctx context.Context, key string, end uint64, maxCount int) ([]uint64, error) {
	if err := x.lock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	lastGap, err := x.findUnfilledGap(ctx, x.archived.GetHead().Boundaries[cold.RecordHistories].PurgeLimit, end)
	if err != nil {
		x.lock.Release(1)
		return nil, err
	}
	recent, version := x.recent[:countWritesBefore(x.recent, end)], x.tree.AcquireVersion()
	x.lock.Release(1)
	defer version.Release()

	// The local rows may lack the indexes below start. A purge follows its head, so that is read after the version.
	head := x.archived.GetHead()
	start := max(lastGap.end, head.Boundaries[cold.RecordHistories].PurgeLimit)
	var indexes []uint64
	addIndex := func(index uint64) {
		if start <= index && index < end && len(indexes) < maxCount {
			indexes, end = append(indexes, index), index
		}
	}
	hash := hashKey([]byte(key))
	for _, candidate := range slices.Backward(recent) {
		if candidate.hash == hash {
			addIndex(candidate.index)
		}
	}
	addRow := func(row *table.Row) {
		for _, index := range slices.Backward(decodeRow(row)) {
			addIndex(index)
		}
	}
	startKey := appendRowKey(nil, write{hash, end - 1})
	endKey := append(appendRowKey(nil, write{hash, min(lastGap.end, end-1)}), 0)
	rows := version.NewIterator(startKey, endKey)
	for len(indexes) < maxCount && rows.Next() {
		addRow(rows.GetRow())
	}
	if err := rows.Close(); err != nil || len(indexes) == maxCount {
		return indexes, err
	}
	if lastGap.end > 0 {
		return append(indexes, min(lastGap.end, end)-1), nil
	}
	archived, err := x.archived.OpenReader(ctx, head, cold.RecordHistories, 0)
	coldRows := archived.NewIterator(startKey, endKey)
	for start = 0; len(indexes) < maxCount && coldRows.Next(ctx); {
		addRow(coldRows.GetRow())
	}
	return indexes, cmp.Or(err, coldRows.Err())
}

// decodeRow returns the indexes of a row in ascending order.
func decodeRow(row *table.Row) []uint64 {
	indexes := []uint64{getOldestIndex(row.Key)}
	for reader := codec.NewReader(row.Value); reader.Len() > 0 && reader.Err() == nil; {
		indexes = append(indexes, indexes[len(indexes)-1]+reader.ReadUint())
	}
	return indexes
}
