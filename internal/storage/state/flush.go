package state

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/storage/rowtable"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

// Attachment is a file that is flushed, copied and checked together with a lane's rows.
type Attachment = lsm.Attachment

// Flush is an immutable view of a Store's unflushed writes, with the metadata that describes it.
type Flush struct {
	store        *Store
	number       uint64
	lastSequence uint64
	batch        *lsm.Batch
	resident     *rowtable.Flush
}

// BeginFlush captures the current state for Commit. It does no I/O and copies no row. It retains
// metadata, which the caller must not modify afterwards. attachments replace all earlier ones. A Flush
// includes the rows of earlier ones that have not committed, so a Flush can be abandoned; but see KeepResident.
func (s *Store) BeginFlush(metadata []byte, attachments ...Attachment) *Flush {
	s.cache.sealDirtyChunks()
	s.flushCount++
	s.skippedCount = new(atomic.Int64)
	resident, rowFiles := s.beginResidentFlush()
	batch := &lsm.Batch{
		LaneIndex: s.laneIndex, Metadata: metadata, Attachments: append(rowFiles, attachments...),
		Rows: s.cache.snapshotUnflushedRows().iterateRows, Expiries: s.copyExpiries(),
	}
	return &Flush{store: s, number: s.flushCount, lastSequence: s.cache.lastSequence, batch: batch, resident: resident}
}

// KeepAttachments returns the argument of BeginFlush that keeps the last flush's attachments, and adds added.
func (s *Store) KeepAttachments(added ...Attachment) []Attachment {
	attachments := slices.Clone(added)
	for _, name := range s.ListAttachments() {
		if !isResidentFile(name) && !slices.ContainsFunc(added, func(other Attachment) bool { return other.Name == name }) {
			attachments = append(attachments, Attachment{Name: name})
		}
	}
	return attachments
}

func (r unflushedRows) iterateRows(yield func(table.Row, error) bool) {
	merger := newRowMerger(r, keyRange{})
	for row, hasRow := merger.popRow(); hasRow && yield(row, nil); {
		row, hasRow = merger.popRow()
	}
}

// Commit makes the captured state and its metadata durable, atomically. It runs concurrently with
// reads and writes of the Store. It does nothing if this or a later Flush has committed. A failure
// sets the sticky error.
func (f *Flush) Commit() error { return CommitFlushes(f) }

// CommitFlushes commits flushes of different lanes in one atomic step.
func CommitFlushes(flushes ...*Flush) error {
	tree := flushes[0].store.tree
	compareLanes := func(a, b *Flush) int { return cmp.Compare(a.store.laneIndex, b.store.laneIndex) }
	var pending []*Flush
	var batches []*lsm.Batch
	for _, flush := range slices.SortedFunc(slices.Values(flushes), compareLanes) {
		flush.store.commitMutex.Lock()
		defer flush.store.commitMutex.Unlock()
		if flush.number > flush.store.committedFlushNumber {
			pending, batches = append(pending, flush), append(batches, flush.batch)
		}
	}
	if len(pending) == 0 {
		return tree.Err()
	}
	if err := tree.Commit(batches...); err != nil {
		return err
	}
	for _, flush := range pending {
		flush.store.committedFlushNumber = flush.number
		flush.store.cache.flushedSequence.Store(flush.lastSequence)
		if err := flush.store.confirmResidentFlush(flush.resident); err != nil {
			return err
		}
		flush.batch, flush.resident = nil, nil
	}
	return nil
}
