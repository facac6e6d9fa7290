package sharedlane

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/rowtable"
	"github.com/nerova-freight/ledger/internal/storage/state"
)

const snapshotVersion = 1

// snapshotKeyspaces hold the shared rows outside the container table, in ascending order.
var snapshotKeyspaces = []byte{execution.RateLimitKeyPrefix, execution.SharedKeyPrefix}

// SnapshotSource produces a snapshot, which is a sequence of records: the version byte with the position; each page of
// the container table; an empty item; and the key and the value of each other shared row, in the order of the keys.
// Each item, key and value is length-prefixed.
type SnapshotSource interface {
	// VisitRecords calls visit with each record from start on, until that fails. Its arguments are valid only during
	// the call.
	VisitRecords(start SnapshotCursor, visit func(cursor SnapshotCursor, record []byte) error) error
}

// SnapshotCursor identifies a record. The zero value is the first.
type SnapshotCursor struct {
	// ItemIndex counts the earlier records, except those of rows.
	ItemIndex int
	// Key is set for a row.
	Key []byte
}

type snapshotEncoder struct {
	header    []byte
	pageCount int
	// readPage returns rows that are valid until its next call.
	readPage    func(pageIndex int) ([]byte, error)
	newIterator func(start, end []byte) *state.Iterator
}

func (e *snapshotEncoder) visitRecords(start SnapshotCursor, visit func(SnapshotCursor, []byte) error) (err error) {
	var record []byte
	cursor := SnapshotCursor{ItemIndex: start.ItemIndex}
	for ; err == nil && cursor.ItemIndex <= e.pageCount+1; cursor.ItemIndex++ {
		var item []byte
		if cursor.ItemIndex == 0 {
			item = e.header
		} else if cursor.ItemIndex <= e.pageCount {
			item, err = e.readPage(cursor.ItemIndex - 1)
		}
		if err == nil {
			record = codec.AppendBytes(record[:0], item)
			err = visit(cursor, record)
		}
	}
	for _, keyspace := range snapshotKeyspaces {
		firstKey := []byte{keyspace}
		if bytes.Compare(start.Key, firstKey) > 0 {
			firstKey = start.Key
		}
		rows := e.newIterator(firstKey, []byte{keyspace + 1})
		for err == nil && rows.Next() {
			cursor.Key, record = rows.Key(), codec.AppendBytes(codec.AppendBytes(record[:0], rows.Key()), rows.Value())
			err = visit(cursor, record)
		}
		err = errors.Join(err, rows.Close())
	}
	return err
}

// PinnedSnapshot is the result of Capture.Pin. It is safe for concurrent use.
type PinnedSnapshot struct{ pin *state.Pin }

// OpenPinnedSnapshot opens the argument of Capture.Pin.
func OpenPinnedSnapshot(fs vfs.FS, directory string) (*PinnedSnapshot, error) {
	pin, err := state.OpenPin(fs, directory, int(storage.SharedChain), containerTableLayout)
	if err != nil {
		return nil, err
	}
	return &PinnedSnapshot{pin}, nil
}

// VisitRecords implements SnapshotSource.
func (p *PinnedSnapshot) VisitRecords(start SnapshotCursor, visit func(SnapshotCursor, []byte) error) error {
	pageBytes := rowtable.PageRowCount * containerTableLayout.RowBytes
	// One read of the table's files covers a chunk.
	windowPageCount, table := commitment.SnapshotChunkBytes/pageBytes+2, p.pin.ResidentRows
	var window, unread []byte
	encoder := snapshotEncoder{
		header: p.pin.Metadata, pageCount: table.GetPageCount(), newIterator: p.pin.NewIterator,
		readPage: func(pageIndex int) (page []byte, err error) {
			if len(unread) == 0 {
				window, err = table.ReadPages(window, pageIndex, min(pageIndex+windowPageCount, table.GetPageCount()))
				unread = window
			}
			page = unread[:min(pageBytes, len(unread))]
			unread = unread[len(page):]
			return page, err
		},
	}
	return encoder.visitRecords(start, visit)
}

// Close closes the files, and leaves them on the disk.
func (p *PinnedSnapshot) Close() error { return p.pin.Close() }
