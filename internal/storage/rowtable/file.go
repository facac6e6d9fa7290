package rowtable

import (
	"encoding/binary"
	"hash/crc32"
	"io"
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

// writeRows writes a file with the rows that have a bit in their page's mask. It returns the whole paged pages.
func (s *Snapshot) writeRows(
	writer io.Writer, file fileInfo, getMask func(pageIndex int) uint64,
) (wholePages []writtenPage, err error) {
	checksum, firstPagedPage := computeInitialChecksum(file), s.table.maxResidentChunkCount*chunkPageCount
	block, offset := make([]byte, blockHeaderBytes), int64(0)
	for pageIndex := 0; ; block, offset = block[:blockHeaderBytes], offset+int64(len(block)) {
		for ; pageIndex < s.GetPageCount() && len(block) < targetBlockBytes; pageIndex++ {
			mask := getMask(pageIndex)
			if mask == 0 {
				continue
			}
			block = binary.LittleEndian.AppendUint32(block, uint32(pageIndex))
			block = binary.LittleEndian.AppendUint64(block, mask)
			start := len(block)
			if block, err = s.readRows(block, pageIndex, mask); err != nil {
				return nil, err
			}
			if pageIndex >= firstPagedPage && mask == getPageMask(s.rowCount, pageIndex) {
				location := s.table.newPageLocation(nil, offset+int64(start), block[start:])
				wholePages = append(wholePages, writtenPage{pageIndex, location})
			}
		}
		groups := block[blockHeaderBytes:]
		checksum = crc32.Update(checksum, checksumTable, groups)
		binary.LittleEndian.PutUint32(block, uint32(len(groups)))
		binary.LittleEndian.PutUint32(block[4:], checksum)
		if _, err := writer.Write(block); err != nil || len(groups) == 0 {
			return wholePages, err
		}
	}
}
