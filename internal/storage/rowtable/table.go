// Package rowtable keeps tens of millions of fixed-size rows in memory, outside the Go heap, so that a lookup never
// reads the disk and the garbage collector's headroom does not grow with them. It provides snapshots, a Merkle tree
// over pages of rows, and incremental flushes. See journal/row-table.md.
package rowtable

import (
	"errors"
	"fmt"
	"slices"
	"sync"
)

const (
	// PageRowCount is the number of rows in a page, which is a leaf of the tree.
	PageRowCount = 64
	// MaxRowCount limits a table. The caller's rules must keep it below that.
	MaxRowCount = 1<<rowIndexBits - 1

	// chunkRowCount rows of 48 bytes fill three huge pages.
	chunkRowCount = 1 << 17
)

// ErrClosed is returned for a snapshot that was released, or whose table was closed.
var ErrClosed = errors.New("the row table or its snapshot is closed")

// Layout describes the rows of a table.
type Layout struct {
	RowBytes int
	// KeyBytes is the length of the key at the start of each row, from 1 to 8.
	KeyBytes int
}

// Table maps keys to rows. A row is never deleted, and its index is its position in the order of insertion.
// It is safe for concurrent use.
type Table struct {
	layout Layout

	// mutex is held for about a microsecond at a time. A sync.RWMutex would park the writer instead of spinning.
	mutex    sync.Mutex
	chunks   []region
	rowCount int
	index    index
	pages    []pageState
	// unflushedMasks has one bit for each row that was written since the last flush began.
	unflushedMasks    []uint64
	unflushedRowCount int
	history           history
	// prefetchSum keeps the compiler from removing the loads of Prefetch.
	prefetchSum uint64
}

// New returns an empty table. Close releases its memory.
func New(layout Layout) *Table {
	if layout.KeyBytes < 1 || layout.KeyBytes > min(8, layout.RowBytes) {
		panic(fmt.Sprintf("rowtable: invalid layout %+v", layout))
	}
	return &Table{layout: layout, index: newIndex(), history: newHistory(layout.RowBytes)}
}

// GetRowCount returns the number of rows.
func (t *Table) GetRowCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.rowCount
}

// Get appends the row of key to buffer.
func (t *Table) Get(buffer, key []byte) (row []byte, found bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	rowIndex, found := t.findRow(key)
	if !found {
		return buffer, false
	}
	return append(buffer, t.getRows(rowIndex, 1)...), true
}

// Peek returns the row of key without a copy or a lock. The row must not be modified, and is valid until the next Put
// or Close, which the caller must therefore exclude.
func (t *Table) Peek(key []byte) (row []byte, found bool) {
	rowIndex, found := t.findRow(key)
	if !found {
		return nil, false
	}
	return slices.Clip(t.getRows(rowIndex, 1)), true
}

// Put replaces the row that has the same key, or appends row if there is none.
func (t *Table) Put(row []byte) {
	if len(row) != t.layout.RowBytes {
		panic(fmt.Sprintf("rowtable: row has %d bytes, expected %d", len(row), t.layout.RowBytes))
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := row[:t.layout.KeyBytes]
	rowIndex, found := t.findRow(key)
	if !found {
		rowIndex = t.rowCount
		t.growRows(rowIndex + 1)
		t.indexRow(t.index.hashKey(key), rowIndex)
	}
	stored, pageIndex := t.getRows(rowIndex, 1), rowIndex/PageRowCount
	t.history.recordWrite(&t.pages[pageIndex], rowIndex, stored)
	copy(stored, row)
	if t.unflushedMasks[pageIndex]&getRowBit(rowIndex) == 0 {
		t.unflushedMasks[pageIndex] |= getRowBit(rowIndex)
		t.unflushedRowCount++
	}
}

// Close empties the table, releases its memory and closes its snapshots.
func (t *Table) Close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, chunk := range t.chunks {
		chunk.release()
	}
	t.index.release()
	t.history.releaseSnapshots()
	t.chunks, t.rowCount = nil, 0
	t.unflushedMasks, t.unflushedRowCount = nil, 0
	t.pages = nil
}

// growRows appends zeroed rows, which are not indexed, until there are rowCount.
func (t *Table) growRows(rowCount int) {
	if rowCount > MaxRowCount {
		panic(fmt.Sprintf("rowtable: %d rows exceed the limit of %d", rowCount, MaxRowCount))
	}
	t.rowCount = rowCount
	for len(t.chunks)*chunkRowCount < rowCount {
		t.chunks = append(t.chunks, allocateRegion(chunkRowCount*t.layout.RowBytes))
	}
	for len(t.pages) < countPages(rowCount) {
		t.pages = append(t.pages, pageState{})
		t.unflushedMasks = append(t.unflushedMasks, 0)
	}
}

// getRows returns the memory of rowCount rows of one page.
func (t *Table) getRows(firstIndex, rowCount int) []byte {
	return t.chunks[firstIndex/chunkRowCount][firstIndex%chunkRowCount*t.layout.RowBytes:][:rowCount*t.layout.RowBytes]
}

func (t *Table) getKey(rowIndex int) []byte { return t.getRows(rowIndex, 1)[:t.layout.KeyBytes] }

func countPages(rowCount int) int { return (rowCount + PageRowCount - 1) / PageRowCount }

func getRowBit(rowIndex int) uint64 { return 1 << (uint(rowIndex) % PageRowCount) }
