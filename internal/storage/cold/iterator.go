package cold

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/nerova-freight/ledger/internal/storage/table"
)

// runCursor visits the rows of one run in [startKey, endKey).
type runCursor struct {
	store            *Store
	startKey, endKey []byte
	current          *Table
	laterTables      []*Table
	// blocks are the unread ones of current. frames holds the first of them, and rows the rest of the previous one.
	blocks         []blockHandle
	frames         []byte
	rows           table.Block
	readAheadBytes int64

	row    table.Row
	hasRow bool
	err    error
}

func newRunCursor(store *Store, source *run, startKey, endKey []byte) *runCursor {
	if bytes.Compare(source.startKey, startKey) > 0 {
		startKey = source.startKey
	}
	return &runCursor{store: store, startKey: startKey, endKey: endKey, laterTables: source.listTablesFrom(startKey)}
}

func (c *runCursor) moveToNextRow(ctx context.Context) bool {
	for c.hasRow = false; c.err == nil; {
		switch {
		case c.rows.TakeRow(&c.row):
			if bytes.Compare(c.row.Key, c.startKey) >= 0 {
				c.startKey, c.hasRow = nil, isBefore(c.row.Key, c.endKey)
				return c.hasRow
			}
		case len(c.blocks) > 0:
			c.rows, c.err = c.readBlock(ctx)
		case len(c.laterTables) > 0 && isBefore(c.laterTables[0].firstKey, c.endKey):
			c.current, c.laterTables = c.laterTables[0], c.laterTables[1:]
			c.blocks, c.err = c.store.listBlocks(ctx, c.current, c.startKey, c.endKey)
		default:
			return false
		}
	}
	return false
}

func (c *runCursor) readBlock(ctx context.Context) (table.Block, error) {
	frame, err := c.readFrame(ctx)
	if err != nil {
		return nil, err
	}
	// Many scans stop early, so the requests grow with the bytes that were used.
	c.readAheadBytes = min(c.readAheadBytes+2*c.blocks[0].length, maxRequestBytes)
	c.blocks = c.blocks[1:]
	return decompressBlock(frame)
}

// readFrame returns the plaintext of the first of blocks.
func (c *runCursor) readFrame(ctx context.Context) (frame []byte, err error) {
	first := c.blocks[0]
	if c.readAheadBytes == 0 {
		return c.store.requestFrame(ctx, c.current, first.offset, first.length)
	}
	if len(c.frames) == 0 {
		var length int64
		for index := 0; index < len(c.blocks) && length < c.readAheadBytes; index++ {
			length += c.blocks[index].length
		}
		c.frames, err = c.store.requestRange(ctx, c.current.getName(), first.offset, length)
		if err != nil {
			return nil, err
		}
	}
	frame, c.frames = c.frames[:first.length], c.frames[first.length:]
	return c.store.decryptFrame(c.current.objectID, tableSuffix, frame, first.offset)
}

// Iterator visits the newest row of each key of a range in ascending order, deletions included.
type Iterator struct {
	// cursors are ordered newest first.
	cursors []*runCursor
	// current is the cursor of the current row, or nil before the first.
	current *runCursor
	err     error
}

// NewIterator returns an iterator over [startKey, endKey), which it retains. A nil endKey is unbounded. It does no I/O.
func (r Reader) NewIterator(startKey, endKey []byte) *Iterator {
	iterator := &Iterator{}
	for index := range r.runs {
		iterator.cursors = append(iterator.cursors, newRunCursor(r.store, &r.runs[index], startKey, endKey))
	}
	return iterator
}

// Next moves to the next row and reports whether there is one. See Err after it returns false. Its first call reads
// all runs in parallel.
func (i *Iterator) Next(ctx context.Context) bool {
	if i.current == nil {
		var group sync.WaitGroup
		for _, cursor := range i.cursors {
			group.Go(func() { cursor.moveToNextRow(ctx) })
		}
		group.Wait()
	} else {
		for _, cursor := range i.cursors {
			if cursor != i.current && bytes.Equal(cursor.row.Key, i.current.row.Key) {
				cursor.moveToNextRow(ctx)
			}
		}
		i.current.moveToNextRow(ctx)
	}
	i.cursors = slices.DeleteFunc(i.cursors, func(cursor *runCursor) bool {
		i.err = cmp.Or(i.err, cursor.err)
		return !cursor.hasRow
	})
	if i.err != nil || len(i.cursors) == 0 {
		i.cursors, i.current = nil, nil
		return false
	}
	i.current = slices.MinFunc(i.cursors, func(a, b *runCursor) int { return bytes.Compare(a.row.Key, b.row.Key) })
	return true
}

// GetRow returns the current row, which is valid until Next.
func (i *Iterator) GetRow() *table.Row { return &i.current.row }

// Err returns the error that ended the iteration early, if any.
func (i *Iterator) Err() error { return i.err }
