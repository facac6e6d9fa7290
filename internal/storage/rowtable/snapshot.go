package rowtable

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"
)

const undoChunkRecordCount = 1024

// pageState locates the earlier values of one page's rows.
type pageState struct {
	// generation is the number of snapshots that had been taken at the page's last write.
	generation uint64
	// savedMask has a bit for each row that has an undo record from that generation.
	savedMask uint64
	// lastUndo is the position of the page's newest undo record, or 0.
	lastUndo uint64
}

// history is the undo log that all snapshots share. The first write to a row after a snapshot appends the row's
// earlier value, linked to the page's previous record. A snapshot undoes the records from its own position on.
type history struct {
	rowBytes   int
	generation uint64
	// snapshots are the open ones, oldest first.
	snapshots []*Snapshot
	chunks    []*undoChunk
	// start is the position of the first record of chunks, and end that of the next record.
	start, end uint64
}

type undoChunk struct {
	rows       []byte
	previous   [undoChunkRecordCount]uint64
	pageOffset [undoChunkRecordCount]uint8
}

func newHistory(rowBytes int) history { return history{rowBytes: rowBytes, start: 1, end: 1} }

func (h *history) locateRecord(position uint64) (chunk *undoChunk, recordIndex int) {
	return h.chunks[(position-h.start)/undoChunkRecordCount], int((position - h.start) % undoChunkRecordCount)
}

// recordWrite is called before row is overwritten.
func (h *history) recordWrite(page *pageState, rowIndex int, row []byte) {
	if page.generation != h.generation {
		page.generation, page.savedMask = h.generation, 0
	}
	isInSnapshot := len(h.snapshots) > 0 && rowIndex < h.snapshots[len(h.snapshots)-1].rowCount
	if !isInSnapshot || page.savedMask&getRowBit(rowIndex) != 0 {
		return
	}
	if h.end-h.start == uint64(len(h.chunks))*undoChunkRecordCount {
		h.chunks = append(h.chunks, &undoChunk{rows: make([]byte, undoChunkRecordCount*h.rowBytes)})
	}
	chunk, recordIndex := h.locateRecord(h.end)
	copy(chunk.rows[recordIndex*h.rowBytes:], row)
	chunk.previous[recordIndex] = page.lastUndo
	chunk.pageOffset[recordIndex] = uint8(rowIndex % PageRowCount)
	page.savedMask |= getRowBit(rowIndex)
	page.lastUndo = h.end
	h.end++
}

// visitRecords visits the page's records from position on, newest first.
func (h *history) visitRecords(page *pageState, position uint64, visit func(pageOffset int, row []byte)) {
	for current := page.lastUndo; current >= position; {
		chunk, recordIndex := h.locateRecord(current)
		visit(int(chunk.pageOffset[recordIndex]), chunk.rows[recordIndex*h.rowBytes:][:h.rowBytes])
		current = chunk.previous[recordIndex]
	}
}

// dropReleased forgets released snapshots, and the records that only they needed.
func (h *history) dropReleased() {
	h.snapshots = slices.DeleteFunc(h.snapshots, func(snapshot *Snapshot) bool { return snapshot.isReleased })
	needed := h.end
	if len(h.snapshots) > 0 {
		needed = h.snapshots[0].position
	}
	chunkCount := (needed - h.start) / undoChunkRecordCount
	h.chunks = slices.Delete(h.chunks, 0, int(chunkCount))
	h.start += chunkCount * undoChunkRecordCount
}

func (h *history) releaseSnapshots() {
	for _, snapshot := range h.snapshots {
		snapshot.isReleased = true
	}
	h.dropReleased()
}

// Snapshot shows a table as it was at one moment, while writes continue. Until it is released, the table keeps a copy
// of each row that is overwritten. It is safe for concurrent use.
type Snapshot struct {
	table    *Table
	rowCount int
	// generation and position are those of the first write after the snapshot.
	generation uint64
	position   uint64
	isReleased bool
}

// TakeSnapshot returns a snapshot in constant time.
func (t *Table) TakeSnapshot() *Snapshot {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.takeSnapshotLocked()
}

func (t *Table) takeSnapshotLocked() *Snapshot {
	t.history.generation++
	snapshot := &Snapshot{table: t, rowCount: t.rowCount, generation: t.history.generation, position: t.history.end}
	t.history.snapshots = append(t.history.snapshots, snapshot)
	return snapshot
}

// Release closes the snapshot. Further calls do nothing.
func (s *Snapshot) Release() {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	s.isReleased = true
	s.table.history.dropReleased()
}

// GetRowCount returns the number of rows.
func (s *Snapshot) GetRowCount() int { return s.rowCount }

// GetPageCount returns the number of pages, of which the last may be incomplete.
func (s *Snapshot) GetPageCount() int { return countPages(s.rowCount) }

// Get appends the row of key to buffer, and returns it with its index, which is -1 if there is no such row.
func (s *Snapshot) Get(buffer, key []byte) (row []byte, rowIndex int, err error) {
	t := s.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if s.isReleased {
		return buffer, -1, ErrClosed
	}
	rowIndex, found := t.findRow(key)
	if !found || rowIndex >= s.rowCount {
		return buffer, -1, nil
	}
	row, err = s.readRowsLocked(buffer, rowIndex/PageRowCount, getRowBit(rowIndex))
	return row, rowIndex, err
}

// ReadPage appends the rows of the page at pageIndex, which must be less than GetPageCount, to buffer.
func (s *Snapshot) ReadPage(buffer []byte, pageIndex int) ([]byte, error) {
	return s.readRows(buffer, pageIndex, getPageMask(s.rowCount, pageIndex))
}

// readRows appends the page's rows that have a bit in mask to buffer.
func (s *Snapshot) readRows(buffer []byte, pageIndex int, mask uint64) ([]byte, error) {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	if s.isReleased {
		return buffer, ErrClosed
	}
	return s.readRowsLocked(buffer, pageIndex, mask)
}

func (s *Snapshot) readRowsLocked(buffer []byte, pageIndex int, mask uint64) ([]byte, error) {
	t, start := s.table, len(buffer)
	if source := t.getPagedPage(pageIndex); source == nil {
		buffer = appendSelectedRows(buffer, t.getRows(pageIndex*PageRowCount, PageRowCount), mask, t.layout.RowBytes)
	} else {
		page := t.acquirePageBuffer()
		defer t.pageBuffers.Put(page)
		if err := t.readPageLocked(source, mask, *page); err != nil || s.isReleased {
			return buffer, cmp.Or(err, ErrClosed)
		}
		source.copyCachedRows(*page, t.layout.RowBytes)
		buffer = appendSelectedRows(buffer, *page, mask, t.layout.RowBytes)
	}
	t.history.visitRecords(&t.pages[pageIndex], s.position, func(pageOffset int, earlier []byte) {
		if bit := getRowBit(pageOffset); mask&bit != 0 {
			copy(buffer[start+bits.OnesCount64(mask&(bit-1))*t.layout.RowBytes:], earlier)
		}
	})
	return buffer, nil
}

func appendSelectedRows(buffer, page []byte, mask uint64, rowBytes int) []byte {
	for rows := range selectRows(page, mask, rowBytes) {
		buffer = append(buffer, rows...)
	}
	return buffer
}

// selectRows yields each run of the rows of page that have a bit in mask.
func selectRows(page []byte, mask uint64, rowBytes int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for remaining := mask; remaining != 0; {
			pageOffset := bits.TrailingZeros64(remaining)
			rowCount := bits.TrailingZeros64(^(remaining >> pageOffset))
			if !yield(page[pageOffset*rowBytes:][:rowCount*rowBytes]) {
				return
			}
			remaining &^= 1<<(pageOffset+rowCount) - 1
		}
	}
}
