package rowtable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"
	"sync"
)

// A file is a sequence of blocks, of which only the last is empty. Integers are little-endian.
//
//	block: length of the groups (4 bytes), checksum (4), groups
//	group: page index (4), row mask (8), the rows that have a bit in the mask
//
// The checksum is the CRC-32C of the file's name, followed by the groups of all blocks so far.
const (
	blockHeaderBytes = 8
	groupHeaderBytes = 12
	targetBlockBytes = 256 << 10
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func computeInitialChecksum(file fileInfo) uint32 {
	return crc32.Checksum([]byte(file.getName()), checksumTable)
}

// writeRows writes a file with the rows that have a bit in their page's mask.
func (s *Snapshot) writeRows(writer io.Writer, file fileInfo, masks []uint64) (err error) {
	checksum := computeInitialChecksum(file)
	block := make([]byte, blockHeaderBytes)
	for pageIndex := 0; ; block = block[:blockHeaderBytes] {
		for ; pageIndex < len(masks) && len(block) < targetBlockBytes; pageIndex++ {
			if masks[pageIndex] == 0 {
				continue
			}
			block = binary.LittleEndian.AppendUint32(block, uint32(pageIndex))
			block = binary.LittleEndian.AppendUint64(block, masks[pageIndex])
			if block, err = s.readRows(block, pageIndex, masks[pageIndex]); err != nil {
				return err
			}
		}
		groups := block[blockHeaderBytes:]
		checksum = crc32.Update(checksum, checksumTable, groups)
		binary.LittleEndian.PutUint32(block, uint32(len(groups)))
		binary.LittleEndian.PutUint32(block[4:], checksum)
		if _, err := writer.Write(block); err != nil || len(groups) == 0 {
			return err
		}
	}
}

// fileLoader copies the rows of files into a table, without indexing them. It loads files concurrently, in any order.
type fileLoader struct {
	*Table
	// fileIndexes has 2 bytes for each row: the index of the newest file that has set it.
	fileIndexes region
	// pageMutexes guards the pages and their fileIndexes, by page index modulo its length.
	pageMutexes [4096]sync.Mutex
}

func (l *fileLoader) readFile(content io.Reader, file fileInfo, fileIndex uint16) error {
	err := l.readBlocks(content, file, fileIndex)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

func (l *fileLoader) readBlocks(reader io.Reader, file fileInfo, fileIndex uint16) error {
	t := l.Table
	checksum := computeInitialChecksum(file)
	var header [blockHeaderBytes]byte
	var groups []byte
	for blockIndex := 0; ; blockIndex++ {
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			return err
		}
		length := int(binary.LittleEndian.Uint32(header[:]))
		if length > targetBlockBytes+groupHeaderBytes+PageRowCount*t.layout.RowBytes {
			return fmt.Errorf("%w: block %d has length %d", ErrDamaged, blockIndex, length)
		}
		groups = slices.Grow(groups[:0], length)[:length]
		if _, err := io.ReadFull(reader, groups); err != nil {
			return err
		}
		checksum = crc32.Update(checksum, checksumTable, groups)
		if checksum != binary.LittleEndian.Uint32(header[4:]) {
			return fmt.Errorf("%w: block %d has a wrong checksum", ErrDamaged, blockIndex)
		}
		if length == 0 {
			return nil
		}
		if !l.applyGroups(groups, fileIndex) {
			return fmt.Errorf("block %d does not fit %d rows of %d bytes", blockIndex, t.rowCount, t.layout.RowBytes)
		}
	}
}

func (l *fileLoader) applyGroups(groups []byte, fileIndex uint16) (isValid bool) {
	t := l.Table
	for len(groups) >= groupHeaderBytes {
		pageIndex, mask := int(binary.LittleEndian.Uint32(groups)), binary.LittleEndian.Uint64(groups[4:])
		groups = groups[groupHeaderBytes:]
		if pageIndex*PageRowCount+bits.Len64(mask) > t.rowCount || bits.OnesCount64(mask)*t.layout.RowBytes > len(groups) {
			return false
		}
		groups = l.applyRows(pageIndex, mask, groups, fileIndex)
	}
	return len(groups) == 0
}

// applyRows consumes a row of rows for each bit of mask, and stores those that no newer file has set.
func (l *fileLoader) applyRows(pageIndex int, mask uint64, rows []byte, fileIndex uint16) (rest []byte) {
	mutex := &l.pageMutexes[pageIndex%len(l.pageMutexes)]
	mutex.Lock()
	defer mutex.Unlock()
	for ; mask != 0; mask &= mask - 1 {
		rowIndex := pageIndex*PageRowCount + bits.TrailingZeros64(mask)
		if newest := l.fileIndexes[2*rowIndex:]; binary.LittleEndian.Uint16(newest) <= fileIndex {
			binary.LittleEndian.PutUint16(newest, fileIndex)
			copy(l.getRows(rowIndex, 1), rows)
		}
		rows = rows[l.layout.RowBytes:]
	}
	return rows
}
