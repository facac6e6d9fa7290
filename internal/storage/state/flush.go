package state

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// Flush is an immutable view of a Store's unflushed writes, with the metadata that describes it.
type Flush struct {
	store        *Store
	number       uint64
	rows         unflushedRows
	lastSequence uint64
	metadata     []byte
}

// BeginFlush captures the current state for Commit. It does no I/O and copies no row. It retains
// metadata, which the caller must not modify afterwards. A Flush includes the writes of earlier
// ones that have not committed, so a Flush can be abandoned.
func (s *Store) BeginFlush(metadata []byte) *Flush {
	s.cache.sealDirtyChunks()
	s.flushCount++
	return &Flush{s, s.flushCount, s.cache.snapshotUnflushedRows(), s.cache.lastSequence, metadata}
}

// Commit makes the captured state and its metadata durable, atomically. It runs concurrently with
// reads and writes of the Store. It does nothing if this or a later Flush has committed. A failure
// sets the sticky error.
func (f *Flush) Commit() error {
	store := f.store
	if err := store.acquireDatabase(); err != nil {
		return err
	}
	defer store.users.Done()
	store.commitMutex.Lock()
	defer store.commitMutex.Unlock()
	if err := store.Err(); err != nil || f.number <= store.committedFlushNumber {
		return err
	}
	if err := f.ingestTables(); err != nil {
		return store.setError(fmt.Errorf("commit flush: %w", errors.Join(err, store.fs.RemoveAll(store.getStagingDirectory()))))
	}
	store.committedFlushNumber = f.number
	metadata := f.metadata
	store.metadata.Store(&metadata)
	store.cache.flushedSequence.Store(f.lastSequence)
	f.rows = unflushedRows{}
	return nil
}

// ingestTables writes the rows as sorted tables and adds them to Pebble in one manifest edit, which
// bypasses its memtable (journal/state-store.md).
func (f *Flush) ingestTables() error {
	if err := durable.CreateDirectory(f.store.fs, f.store.getStagingDirectory()); err != nil {
		return err
	}
	tables := tableWriter{store: f.store, bounds: *f.store.storedBounds.Load()}
	if err := errors.Join(f.writeRows(&tables), tables.finishTable()); err != nil {
		return err
	}
	f.store.storedBounds.Store(&tables.bounds)
	if err := f.store.database.Ingest(context.Background(), tables.paths); err != nil {
		return err
	}
	return f.store.Err() // Ingest does not see a failed manifest update; see manifestFS.
}

func (f *Flush) writeRows(tables *tableWriter) error {
	if err := tables.addMetadata(f.metadata); err != nil {
		return err
	}
	merger := newRowMerger(f.rows, keyRange{})
	for next, hasRow := merger.popRow(); hasRow; next, hasRow = merger.popRow() {
		if err := tables.addRow(rowPrefix, next); err != nil {
			return err
		}
	}
	return nil
}

// tableWriter writes ascending rows to a sequence of tables in the staging directory.
type tableWriter struct {
	store  *Store
	paths  []string
	writer *sstable.Writer
	// rowBytes is the uncompressed size of the rows in the current table.
	rowBytes    int
	keyspaceEnd []byte
	key         []byte
	bounds      keyspaceBounds
}

func (w *tableWriter) addRow(prefix byte, added row) error {
	w.key = append(append(w.key[:0], prefix), added.key...)
	if bytes.Compare(w.key, w.keyspaceEnd) >= 0 || w.rowBytes >= 2*targetTableBytes {
		if err := w.startTable(); err != nil {
			return err
		}
	}
	w.rowBytes += added.getEncodedBytes()
	if added.isDeleted {
		return w.writer.Delete(w.key)
	}
	return w.writer.Set(w.key, added.value)
}

// startTable finishes the current table and starts one for w.key.
func (w *tableWriter) startTable() error {
	if err := w.finishTable(); err != nil {
		return err
	}
	store := w.store
	path := store.fs.PathJoin(store.getStagingDirectory(), fmt.Sprintf("%d.sst", len(w.paths)))
	file, err := store.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writeBackBytes})
	options := store.pebbleOptions.MakeWriterOptions(0, store.database.TableFormat())
	w.paths, w.rowBytes, w.keyspaceEnd = append(w.paths, path), 0, getKeyspaceEnd(w.key)
	w.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	return nil
}

// finishTable syncs and closes the current table, if any.
func (w *tableWriter) finishTable() error {
	writer := w.writer
	if writer == nil {
		return nil
	}
	w.writer = nil
	if err := writer.Close(); err != nil {
		return err
	}
	table, err := writer.Metadata()
	if err == nil {
		w.bounds.addTable(table.SmallestPoint.UserKey, table.LargestPoint.UserKey)
	}
	return err
}
