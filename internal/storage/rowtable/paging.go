package rowtable

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// The chunks beyond the table's memory limit are paged: their rows are read from the files of the flushes. Memory holds
// only their keys, and each row that was used since a flush last wrote its whole page.
const (
	// A read that takes longer than slowReadTime has missed the page cache. Prefetch then starts maxLoaderCount at once.
	slowReadTime   = 50 * time.Microsecond
	maxLoaderCount = 16
	allRowsMask    = 1<<PageRowCount - 1
)

// pagedChunk holds chunkRowCount rows.
type pagedChunk struct {
	keys  region
	pages [chunkPageCount]pagedPage
}

// pagedPage is a page's last whole copy in a file, and the rows that replace or follow those.
type pagedPage struct {
	location pageLocation
	// cachedRows holds the rows that have a bit in cachedMask. None of them ever moves within that memory, because
	// Peek returns it.
	cachedMask uint64
	cachedRows []byte
}

type pageLocation struct {
	// file is nil until the page's first flush has committed.
	file     *pageFile
	offset   int64
	checksum uint32
	rowCount int32
}

// pageFile is a File that holds pages. Table.mutex guards its count.
type pageFile struct {
	File
	name string
	// referenceCount counts the running reads, and the Store while the file is not obsolete.
	referenceCount int
}

func (f *pageFile) release() {
	if f.referenceCount--; f.referenceCount == 0 {
		f.Close()
	}
}

func (t *Table) newPageLocation(file *pageFile, offset int64, rows []byte) pageLocation {
	return pageLocation{file, offset, crc32.Checksum(rows, checksumTable), int32(len(rows) / t.layout.RowBytes)}
}

func (l pageLocation) readOnce(rows []byte) error {
	err := l.file.ReadAt(rows, l.offset)
	if err == nil && crc32.Checksum(rows, checksumTable) != l.checksum {
		err = fmt.Errorf("%w: the page at offset %d has a wrong checksum", ErrDamaged, l.offset)
	}
	return err
}

// readRows fills rows with the page, and repairs its file if that is needed.
func (l pageLocation) readRows(rows []byte) error {
	err := l.readOnce(rows)
	if errors.Is(err, ErrDamaged) {
		if err = l.file.Repair(err); err == nil {
			err = l.readOnce(rows)
		}
	}
	if err != nil {
		return fmt.Errorf("row file %s: %w", l.file.name, err)
	}
	return nil
}

// getPagedPage returns nil for a resident page.
func (t *Table) getPagedPage(pageIndex int) *pagedPage {
	if chunkIndex := pageIndex/chunkPageCount - t.maxResidentChunkCount; chunkIndex >= 0 {
		return &t.pagedChunks[chunkIndex].pages[pageIndex%chunkPageCount]
	}
	return nil
}

// getCachedRow returns nil unless the row at rowIndex is in memory.
func (p *pagedPage) getCachedRow(rowIndex, rowBytes int) []byte {
	if bit := getRowBit(rowIndex); p.cachedMask&bit != 0 {
		return slices.Clip(p.cachedRows[bits.OnesCount64(p.cachedMask&(bit-1))*rowBytes:][:rowBytes])
	}
	return nil
}

// copyCachedRows copies them to their offsets in page.
func (p *pagedPage) copyCachedRows(page []byte, rowBytes int) {
	rowGroup{mask: p.cachedMask, rows: p.cachedRows}.copyTo(page, rowBytes)
}

// cacheRows keeps exactly the rows of page that have a bit in mask.
func (p *pagedPage) cacheRows(page []byte, mask uint64, rowBytes int) {
	p.cachedMask, p.cachedRows = mask, nil
	if mask != 0 {
		p.cachedRows = appendSelectedRows(make([]byte, 0, bits.OnesCount64(mask)*rowBytes), page, mask, rowBytes)
	}
}

// appendRow adds a zeroed row at rowIndex, which is the table's last.
func (p *pagedPage) appendRow(rowIndex, rowBytes int) {
	p.cachedRows = slices.Grow(p.cachedRows, (PageRowCount-rowIndex%PageRowCount)*rowBytes)
	p.cachedMask, p.cachedRows = p.cachedMask|getRowBit(rowIndex), p.cachedRows[:len(p.cachedRows)+rowBytes]
}

// acquirePageBuffer returns room for a page, which the caller returns to t.pageBuffers.
func (t *Table) acquirePageBuffer() *[]byte {
	if buffer, isReused := t.pageBuffers.Get().(*[]byte); isReused {
		return buffer
	}
	return new(make([]byte, PageRowCount*t.layout.RowBytes))
}

// readPageLocked reads the file's copy of source into page, unless the rows that have a bit in mask are cached. It
// releases t.mutex meanwhile.
func (t *Table) readPageLocked(source *pagedPage, mask uint64, page []byte) error {
	for read := (pageLocation{}); mask&^source.cachedMask != 0 && read != source.location; {
		read = source.location
		read.file.referenceCount++
		t.mutex.Unlock()
		err := read.readRows(page[:int(read.rowCount)*t.layout.RowBytes])
		t.mutex.Lock()
		if read.file.release(); t.isClosed {
			return ErrClosed
		} else if err != nil {
			return err
		}
	}
	return nil
}

// loadRowsLocked adds the rows of target that have a bit in mask to its cached ones. See readPageLocked.
func (t *Table) loadRowsLocked(target *pagedPage, mask uint64) error {
	if mask&^target.cachedMask == 0 {
		return nil
	}
	page, rowBytes := t.acquirePageBuffer(), t.layout.RowBytes
	defer t.pageBuffers.Put(page)
	if err := t.readPageLocked(target, mask, *page); err != nil {
		return err
	}
	if mask &^= target.cachedMask; bits.OnesCount64(mask) != 1 {
		target.copyCachedRows(*page, rowBytes)
		target.cacheRows(*page, mask|target.cachedMask, rowBytes)
		return nil
	}
	row := (*page)[bits.TrailingZeros64(mask)*rowBytes:][:rowBytes]
	offset := bits.OnesCount64(target.cachedMask&(mask-1)) * rowBytes
	target.cachedRows = slices.Concat(target.cachedRows[:offset], row, target.cachedRows[offset:])
	target.cachedMask |= mask
	return nil
}

// loadRows caches the paged rows at rowIndexes. It leaves an error to the read that needs the row.
func (t *Table) loadRows(rowIndexes []int) {
	var startedCount atomic.Int64
	loadNextRow := func() bool {
		index := int(startedCount.Add(1) - 1)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		return index < len(rowIndexes) && !t.isClosed &&
			t.loadRowsLocked(t.getPagedPage(rowIndexes[index]/PageRowCount), getRowBit(rowIndexes[index])) == nil
	}
	for startTime, slowTime := time.Now(), slowReadTime; time.Since(startTime) < slowTime; slowTime += slowReadTime / 8 {
		if !loadNextRow() {
			return
		}
	}
	var loaders sync.WaitGroup
	for range min(len(rowIndexes)-int(startedCount.Load()), maxLoaderCount) {
		loaders.Go(func() {
			for hasNext := true; hasNext; {
				hasNext = loadNextRow()
			}
		})
	}
	loaders.Wait()
}

// ReadFlushed appends the row of key to buffer, after Peek has not known it. That is the row at the time of that call,
// or of a later committed flush.
func (t *Table) ReadFlushed(buffer, key []byte) (row []byte, found bool, err error) {
	page := t.acquirePageBuffer()
	defer t.pageBuffers.Put(page)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		return buffer, false, ErrClosed
	}
	rowIndex, found := t.findRow(key)
	source := t.getPagedPage(rowIndex / PageRowCount)
	if !found || source == nil || rowIndex%PageRowCount >= int(source.location.rowCount) {
		return buffer, false, fmt.Errorf("the row of key %x is not in a flushed page", key)
	}
	if err := t.readPageLocked(&pagedPage{location: source.location}, allRowsMask, *page); err != nil {
		return buffer, false, err
	}
	return append(buffer, (*page)[rowIndex%PageRowCount*t.layout.RowBytes:][:t.layout.RowBytes]...), true, nil
}

// writtenPage is a paged page that a flush has written whole. Its location lacks the file.
type writtenPage struct {
	pageIndex int
	location  pageLocation
}

// relocatePage makes a committed copy the page's location, and drops the cached rows that equal it.
func (t *Table) relocatePage(written writtenPage, page []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		return
	}
	target := t.getPagedPage(written.pageIndex)
	target.copyCachedRows(page, t.layout.RowBytes)
	target.cacheRows(page, t.unflushedMasks[written.pageIndex], t.layout.RowBytes)
	target.location = written.location
}
