// Package rowtable keeps tens of millions of fixed-size rows. Up to a limit they are in memory, outside the Go heap, so
// that a lookup never reads the disk and the garbage collector's headroom does not grow with them. Each further row
// takes at most one read. It provides snapshots, a Merkle tree over pages of rows, and incremental flushes. See
// journal/row-table.md.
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
	chunkRowCount  = 1 << 17
	chunkPageCount = chunkRowCount / PageRowCount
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
	// maxResidentChunkCount chunks precede the paged ones.
	maxResidentChunkCount int
	pageBuffers           sync.Pool

	// mutex is held for about a microsecond at a time. A sync.RWMutex would park the writer instead of spinning.
	mutex       sync.Mutex
	isClosed    bool
	chunks      []region
	pagedChunks []*pagedChunk
	rowCount    int
	index       index
	pages       []pageState
	// unflushedMasks has one bit for each row that was written since the last flush began.
	unflushedMasks    []uint64
	unflushedRowCount int
	history           history
	// lastPutIndex is that of the last written row.
	lastPutIndex int
	// prefetchSum keeps the compiler from removing the loads of Prefetch.
	prefetchSum uint64
}

func newTable(layout Layout, residentBytes int64) *Table {
	if layout.KeyBytes < 1 || layout.KeyBytes > min(8, layout.RowBytes) {
		panic(fmt.Sprintf("rowtable: invalid layout %+v", layout))
	}
	return &Table{
		layout: layout, maxResidentChunkCount: int(min(residentBytes/int64(layout.RowBytes), MaxRowCount+1) / chunkRowCount),
		index: newIndex(), history: newHistory(layout.RowBytes),
	}
}

// GetRowCount returns the number of rows.
func (t *Table) GetRowCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.rowCount
}

// Peek returns the row of key without a copy or a read of the disk. isKnown is false if that takes ReadFlushed. The row
// must not be modified, and is valid until the next Put or Close, which the caller must therefore exclude.
func (t *Table) Peek(key []byte) (row []byte, found, isKnown bool) {
	rowIndex, found := t.findRow(key)
	if !found {
		return nil, false, true
	}
	source := t.getPagedPage(rowIndex / PageRowCount)
	if source == nil {
		return slices.Clip(t.getRows(rowIndex, 1)), true, true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	row = source.getCachedRow(rowIndex, t.layout.RowBytes)
	return row, row != nil, row != nil
}

// Put replaces the row that has the same key, or appends row if there is none. It reads the disk if the earlier row is
// not in memory, and changes nothing if that fails. Calls must not overlap.
func (t *Table) Put(row []byte) error {
	if len(row) != t.layout.RowBytes {
		panic(fmt.Sprintf("rowtable: row has %d bytes, expected %d", len(row), t.layout.RowBytes))
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := row[:t.layout.KeyBytes]
	rowIndex, found := t.findRow(key)
	if !found {
		rowIndex = t.appendRow(key)
	}
	stored, err := t.loadRowLocked(rowIndex)
	if err != nil {
		return err
	}
	pageIndex := rowIndex / PageRowCount
	t.history.recordWrite(&t.pages[pageIndex], rowIndex, stored)
	copy(stored, row)
	if t.lastPutIndex = rowIndex; t.unflushedMasks[pageIndex]&getRowBit(rowIndex) == 0 {
		t.unflushedMasks[pageIndex] |= getRowBit(rowIndex)
		t.unflushedRowCount++
	}
	return nil
}

// appendRow indexes a new row under key, and returns its index.
func (t *Table) appendRow(key []byte) (rowIndex int) {
	rowIndex = t.rowCount
	t.growRows(rowIndex + 1)
	if target := t.getPagedPage(rowIndex / PageRowCount); target != nil {
		target.appendRow(rowIndex, t.layout.RowBytes)
	}
	copy(t.getKey(rowIndex), key)
	t.indexRow(t.index.hashKey(key), rowIndex)
	return rowIndex
}

// loadRowLocked returns the memory of the row at rowIndex. See readPageLocked.
func (t *Table) loadRowLocked(rowIndex int) ([]byte, error) {
	target := t.getPagedPage(rowIndex / PageRowCount)
	if target == nil {
		return t.getRows(rowIndex, 1), nil
	}
	mask := getRowBit(rowIndex)
	if target.cachedMask&mask == 0 && rowIndex == t.lastPutIndex+1 { // A snapshot overwrites all rows in order.
		mask = getPageMask(t.rowCount, rowIndex/PageRowCount)
	}
	err := t.loadRowsLocked(target, mask)
	return target.getCachedRow(rowIndex, t.layout.RowBytes), err
}

// close empties the table, releases its memory and closes its snapshots.
func (t *Table) close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, chunk := range t.chunks {
		chunk.release()
	}
	for _, chunk := range t.pagedChunks {
		chunk.keys.release()
	}
	t.index.release()
	t.history.releaseSnapshots()
	t.isClosed, t.chunks, t.pagedChunks, t.rowCount = true, nil, nil, 0
	t.unflushedMasks, t.unflushedRowCount = nil, 0
	t.pages = nil
}

// growRows appends zeroed rows, which are not indexed, until there are rowCount.
func (t *Table) growRows(rowCount int) {
	if rowCount > MaxRowCount {
		panic(fmt.Sprintf("rowtable: %d rows exceed the limit of %d", rowCount, MaxRowCount))
	}
	t.rowCount = rowCount
	for t.getChunkCount()*chunkRowCount < rowCount {
		if len(t.chunks) < t.maxResidentChunkCount {
			t.chunks = append(t.chunks, allocateRegion(chunkRowCount*t.layout.RowBytes))
		} else {
			t.pagedChunks = append(t.pagedChunks, &pagedChunk{keys: allocateRegion(chunkRowCount * t.layout.KeyBytes)})
		}
	}
	for len(t.pages) < countPages(rowCount) {
		t.pages = append(t.pages, pageState{})
		t.unflushedMasks = append(t.unflushedMasks, 0)
	}
}

// getRows returns the memory of rowCount rows of one resident page.
func (t *Table) getRows(firstIndex, rowCount int) []byte {
	return t.chunks[firstIndex/chunkRowCount][firstIndex%chunkRowCount*t.layout.RowBytes:][:rowCount*t.layout.RowBytes]
}

func (t *Table) getKey(rowIndex int) []byte {
	keyBytes := t.layout.KeyBytes
	if chunkIndex := rowIndex/chunkRowCount - t.maxResidentChunkCount; chunkIndex >= 0 {
		return t.pagedChunks[chunkIndex].keys[rowIndex%chunkRowCount*keyBytes:][:keyBytes]
	}
	return t.getRows(rowIndex, 1)[:keyBytes]
}

// getPageMask returns a bit for each row that a page has in a table of rowCount rows.
func getPageMask(rowCount, pageIndex int) uint64 {
	return 1<<min(PageRowCount, rowCount-pageIndex*PageRowCount) - 1
}

func countPages(rowCount int) int { return (rowCount + PageRowCount - 1) / PageRowCount }

func getRowBit(rowIndex int) uint64 { return 1 << (uint(rowIndex) % PageRowCount) }
