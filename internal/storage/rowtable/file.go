package rowtable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"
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

// readFile copies the rows of a file into the table, without indexing them.
func (t *Table) readFile(content io.Reader, file fileInfo) error {
	t.growRows(int(file.rowCount))
	err := t.readBlocks(content, file)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

func (t *Table) readBlocks(reader io.Reader, file fileInfo) error {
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
		if !t.applyGroups(groups) {
			return fmt.Errorf("block %d does not fit %d rows of %d bytes", blockIndex, t.rowCount, t.layout.RowBytes)
		}
	}
}

func (t *Table) applyGroups(groups []byte) (isValid bool) {
	for len(groups) >= groupHeaderBytes {
		pageIndex, mask := int(binary.LittleEndian.Uint32(groups)), binary.LittleEndian.Uint64(groups[4:])
		groups = groups[groupHeaderBytes:]
		if pageIndex*PageRowCount+bits.Len64(mask) > t.rowCount || bits.OnesCount64(mask)*t.layout.RowBytes > len(groups) {
			return false
		}
		for rows := range t.selectRows(pageIndex, mask) {
			groups = groups[copy(rows, groups):]
		}
	}
	return len(groups) == 0
}
