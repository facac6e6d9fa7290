package lsm

import (
	"bytes"
	"sync"

	"github.com/nerova-freight/ledger/internal/storage/table"
)

// runCursor visits the rows of one run.
type runCursor struct {
	table.Cursor
	// laterTables follow the cursor's table.
	laterTables []*tableFile
	// runIndex is lower for a newer run.
	runIndex int
}

var cursorPool = sync.Pool{New: func() any { return new(runCursor) }}

func (c *runCursor) moveToNextRow() bool {
	for !c.Next() {
		if c.Err() != nil || len(c.laterTables) == 0 {
			return false
		}
		c.Reset(c.laterTables[0].Reader, nil)
		c.laterTables = c.laterTables[1:]
	}
	return true
}

func (c *runCursor) isBefore(other *runCursor) bool {
	order := bytes.Compare(c.Row.Key, other.Row.Key)
	return order < 0 || order == 0 && c.runIndex < other.runIndex
}

// Iterator visits the newest row of each key of a range in ascending order, deletions included. Its version must
// stay retained.
type Iterator struct {
	start, end []byte
	// keyspaces holds those that have not been started.
	keyspaces []keyspace
	// heap is a binary min-heap of the cursors that have a row.
	heap        []*runCursor
	previousKey []byte
	err         error
}

// NewIterator returns an iterator over [start, end), which it retains. A nil end is unbounded. It does no I/O.
func (v *Version) NewIterator(start, end []byte) *Iterator {
	keyspaces := v.keyspaces[:]
	if end != nil {
		keyspaces = keyspaces[:int(max(GetKeyspace(start), GetKeyspace(end)))+1]
	}
	return &Iterator{start: start, end: end, keyspaces: keyspaces[GetKeyspace(start):]}
}

// Next moves to the next row and reports whether there is one. See Close after it returns false.
func (i *Iterator) Next() bool {
	if len(i.heap) == 1 {
		i.advanceFirstCursor()
	} else if len(i.heap) > 1 {
		i.previousKey = append(i.previousKey[:0], i.heap[0].Row.Key...)
		for i.advanceFirstCursor(); len(i.heap) > 0 && bytes.Equal(i.heap[0].Row.Key, i.previousKey); {
			i.advanceFirstCursor()
		}
	}
	for len(i.heap) == 0 && len(i.keyspaces) > 0 && i.err == nil {
		i.openCursors(i.keyspaces[0].runs)
		i.keyspaces = i.keyspaces[1:]
	}
	return i.err == nil && len(i.heap) > 0 && i.isBeforeEnd(i.heap[0].Row.Key)
}

func (i *Iterator) isBeforeEnd(key []byte) bool { return i.end == nil || bytes.Compare(key, i.end) < 0 }

// GetRow returns the current row, which is valid until Next or Close.
func (i *Iterator) GetRow() *table.Row { return &i.heap[0].Row }

// Close releases the buffers, and returns the error that ended the iteration early, if any.
func (i *Iterator) Close() error {
	for _, cursor := range i.heap {
		i.releaseCursor(cursor)
	}
	i.heap, i.keyspaces = nil, nil
	return i.err
}

func (i *Iterator) releaseCursor(cursor *runCursor) {
	if i.err == nil {
		i.err = cursor.Err()
	}
	cursor.Reset(nil, nil)
	cursor.laterTables = nil
	cursorPool.Put(cursor)
}

func (i *Iterator) openCursors(runs []*run) {
	for runIndex, opened := range runs {
		tables := opened.listTablesFrom(i.start)
		if len(tables) == 0 || !i.isBeforeEnd(tables[0].FirstKey) {
			continue
		}
		cursor, _ := cursorPool.Get().(*runCursor)
		cursor.Reset(tables[0].Reader, i.start)
		cursor.laterTables, cursor.runIndex = tables[1:], runIndex
		if cursor.moveToNextRow() {
			i.heap = append(i.heap, cursor)
		} else {
			i.releaseCursor(cursor)
		}
	}
	for index := len(i.heap)/2 - 1; index >= 0; index-- {
		i.siftDown(index)
	}
}

func (i *Iterator) advanceFirstCursor() {
	if first := i.heap[0]; !first.moveToNextRow() {
		i.releaseCursor(first)
		i.heap[0] = i.heap[len(i.heap)-1]
		i.heap = i.heap[:len(i.heap)-1]
	}
	i.siftDown(0)
}

func (i *Iterator) siftDown(index int) {
	heap := i.heap
	for child := 2*index + 1; child < len(heap); child = 2*index + 1 {
		if child+1 < len(heap) && heap[child+1].isBefore(heap[child]) {
			child++
		}
		if !heap[child].isBefore(heap[index]) {
			return
		}
		heap[index], heap[child] = heap[child], heap[index]
		index = child
	}
}
