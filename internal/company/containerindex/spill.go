package containerindex

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

const (
	spillFileName = "spill"
	// blockRowCount rows are read to find one.
	blockRowCount = 64
	maxBlockCount = maxChunkRowCount / blockRowCount
	packedRowSize = int(unsafe.Sizeof(packedRow{}))
	// A slot has room for a full chunk. It is written in whole pages, so that the kernel need not read one first.
	slotBytes     = maxChunkRowCount * packedRowSize
	filePageBytes = 4 << 10
)

var (
	errClosed     = errors.New("the container index was replaced")
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// rowBuffer has room for the rows of any chunk.
type rowBuffer [maxChunkRowCount]packedRow

var rowBuffers = sync.Pool{New: func() any { return new(rowBuffer) }}

func acquireRowBuffer() *rowBuffer {
	buffer, _ := rowBuffers.Get().(*rowBuffer)
	return buffer
}

// spillFile holds the rows that exceed the memory limit, as they are in memory. It has no name, so it ends with the
// process. Writes need the table's write lock, and reads either lock.
type spillFile struct {
	directory string
	// file is nil until the first write.
	file      vfs.File
	slotCount int
	// err is the first failure. From then on the table is incomplete, and no result of it may be used.
	err atomic.Pointer[error]
}

// spilledRows locates sorted rows of one chunk in the spillFile.
type spilledRows struct {
	// slotNumber counts from 1. It is 0 until the first write, and stays when rowCount becomes 0.
	slotNumber int
	rowCount   int
	firstKeys  [maxBlockCount]rowKey
	checksums  [maxBlockCount]uint32
}

// getRowBytes returns the memory of rows, which have no pointers.
func getRowBytes(rows []packedRow) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(rows))), len(rows)*packedRowSize)
}

func (f *spillFile) getError() error {
	if err := f.err.Load(); err != nil {
		return *err
	}
	return nil
}

// recordError keeps err if it is the first, and reports whether there has been none.
func (f *spillFile) recordError(err error) (isIntact bool) {
	if err != nil {
		f.err.CompareAndSwap(nil, new(fmt.Errorf("spill file in %s: %w", f.directory, err)))
	}
	return f.getError() == nil
}

func (f *spillFile) createFile() (err error) {
	if err := os.MkdirAll(f.directory, 0o700); err != nil {
		return err
	}
	path := filepath.Join(f.directory, spillFileName)
	if f.file, err = vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		f.file = nil
		return err
	}
	return os.RemoveAll(path)
}

// writeRows replaces the rows of target by the first rowCount of buffer.
func (f *spillFile) writeRows(target *spilledRows, buffer *rowBuffer, rowCount int) {
	if f.getError() != nil || f.file == nil && !f.recordError(f.createFile()) {
		return
	}
	length := (rowCount*packedRowSize + filePageBytes - 1) &^ (filePageBytes - 1)
	if target.slotNumber == 0 {
		// With a hole in each slot, the file system would take 20 s to free the file of 50 million rows.
		f.slotCount, length = f.slotCount+1, slotBytes
		target.slotNumber = f.slotCount
	}
	target.rowCount = rowCount
	for start := 0; start < rowCount; start += blockRowCount {
		block := buffer[start:min(start+blockRowCount, rowCount)]
		target.firstKeys[start/blockRowCount] = block[0].key
		target.checksums[start/blockRowCount] = crc32.Checksum(getRowBytes(block), checksumTable)
	}
	offset := target.getOffset()
	_, err := f.file.WriteAt(getRowBytes(buffer[:])[:min(length, slotBytes)], offset)
	f.recordError(err)
	// The kernel would otherwise queue 30 s of these writes at once, ahead of the log's syncs.
	durable.StartWriteback(f.file, offset, int64(length))
}

func (s *spilledRows) getOffset() int64 { return int64(s.slotNumber-1) * int64(slotBytes) }

func (s *spilledRows) getBlockCount() int { return (s.rowCount + blockRowCount - 1) / blockRowCount }

// findBlock returns the last block that starts at or before key, or else the first.
func (s *spilledRows) findBlock(key rowKey) (blockIndex int) {
	for blockCount := s.getBlockCount(); blockIndex+1 < blockCount && !key.isBefore(s.firstKeys[blockIndex+1]); {
		blockIndex++
	}
	return blockIndex
}

// readRows fills rows from the start of the block at blockIndex, and reports whether the file is intact. rows must end
// with a block.
func (f *spillFile) readRows(source *spilledRows, blockIndex int, rows []packedRow) bool {
	if f.getError() != nil {
		return false
	}
	offset := source.getOffset() + int64(blockIndex*blockRowCount*packedRowSize)
	_, err := f.file.ReadAt(getRowBytes(rows), offset)
	for start := 0; start < len(rows) && err == nil; start, blockIndex = start+blockRowCount, blockIndex+1 {
		block := getRowBytes(rows[start:min(start+blockRowCount, len(rows))])
		if crc32.Checksum(block, checksumTable) != source.checksums[blockIndex] {
			err = fmt.Errorf("block %d of slot %d has a wrong checksum", blockIndex, source.slotNumber)
		}
	}
	return f.recordError(err)
}

// findRow returns a copy of the row of key, or nil.
func (f *spillFile) findRow(source *spilledRows, key rowKey) *packedRow {
	if source.rowCount == 0 {
		return nil
	}
	blockIndex := source.findBlock(key)
	buffer := acquireRowBuffer()
	defer rowBuffers.Put(buffer)
	block := buffer[:min(blockRowCount, source.rowCount-blockIndex*blockRowCount)]
	if !f.readRows(source, blockIndex, block) {
		return nil
	}
	if offset, found := searchRows(block, key); found {
		return new(block[offset])
	}
	return nil
}

// close makes every later access fail.
func (f *spillFile) close() {
	if f.err.CompareAndSwap(nil, &errClosed); f.file != nil {
		_ = f.file.Close() // Its content is not needed.
		f.file = nil
	}
}
