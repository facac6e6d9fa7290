package rowtable

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"
	"sort"
	"sync"
)

// splitExtentBytes is the size of the parts into which a block is split once a read needs only some of its pages.
const splitExtentBytes = 8 << 10

// File is an open file of a table. It is safe for concurrent use.
type File interface {
	// ReadAt fills buffer from offset, or returns an error.
	ReadAt(buffer []byte, offset int64) error
	// Repair is called after a read has found the damage cause, possibly in another file.
	Repair(cause error) error
	Close()
}

// OpenFileFunc opens the file called name.
type OpenFileFunc func(name string) (File, error)

// FileSet reads the pages of a flush from its files, without loading the table. It is safe for concurrent use.
type FileSet struct {
	layout   Layout
	rowCount int
	// files are ordered oldest first, so a later one's row replaces an earlier one's.
	files []*indexedFile
}

// indexedFile locates the groups of a file by their page.
type indexedFile struct {
	fileInfo
	File
	rowBytes int

	mutex sync.Mutex
	// extents covers all groups in order, if isIndexed is set.
	extents   []extent
	isIndexed bool
}

// extent is a sequence of groups within one block. It has the file's running checksum at both ends.
type extent struct {
	offset                     int64
	length, firstPage          uint32
	startChecksum, endChecksum uint32
}

// rowGroup holds the rows of a page that have a bit in mask.
type rowGroup struct {
	pageIndex int
	mask      uint64
	rows      []byte
	// offset is that of rows in their file.
	offset int64
}

func (g rowGroup) copyTo(page []byte, rowBytes int) {
	for rows := range selectRows(page, g.mask, rowBytes) {
		g.rows = g.rows[copy(rows, g.rows):]
	}
}

// OpenFileSet opens the files of a flush, whose FileNames are names. It reads none of them, and closes them only
// after a failure.
func OpenFileSet(layout Layout, names []string, openFile OpenFileFunc) (*FileSet, error) {
	set := &FileSet{layout: layout}
	for _, name := range names {
		info, err := parseFileName(name)
		var file File
		if err == nil {
			file, err = openFile(name)
		}
		if err != nil {
			for _, opened := range set.files {
				opened.Close()
			}
			return nil, fmt.Errorf("row file %s: %w", name, err)
		}
		set.files = append(set.files, &indexedFile{fileInfo: info, File: file, rowBytes: layout.RowBytes})
		set.rowCount = max(set.rowCount, int(info.rowCount))
	}
	return set, nil
}

// GetPageCount returns the number of pages, of which the last may be incomplete.
func (s *FileSet) GetPageCount() int { return countPages(s.rowCount) }

// ReadPages returns the rows of the pages [start, end), in the memory of buffer. end must not exceed GetPageCount.
func (s *FileSet) ReadPages(buffer []byte, start, end int) ([]byte, error) {
	rowBytes := s.layout.RowBytes
	byteCount := (min(end*PageRowCount, s.rowCount) - start*PageRowCount) * rowBytes
	buffer = slices.Grow(buffer[:0], byteCount)[:byteCount]
	return buffer, s.readWithRepair(func() error {
		return s.visitGroups(new([]byte), start, end, func(_ *indexedFile, next rowGroup) {
			next.copyTo(buffer[(next.pageIndex-start)*PageRowCount*rowBytes:], rowBytes)
		})
	})
}

// readWithRepair calls read. If that finds damage, it repairs the files and calls it again.
func (s *FileSet) readWithRepair(read func() error) error {
	cause := read()
	if !errors.Is(cause, ErrDamaged) {
		return cause
	}
	for _, file := range s.files {
		if err := file.Repair(cause); err != nil {
			return err
		}
		file.mutex.Lock()
		file.extents, file.isIndexed = nil, false // They may come from a damaged header.
		file.mutex.Unlock()
	}
	return read()
}

// visitGroups calls visit with the verified groups of the pages [start, end), file by file. It reuses buffer.
func (s *FileSet) visitGroups(buffer *[]byte, start, end int, visit func(*indexedFile, rowGroup)) error {
	for _, file := range s.files {
		extents, err := file.selectExtents(start, end)
		for index := 0; index < len(extents) && err == nil; index++ {
			*buffer = slices.Grow((*buffer)[:0], int(extents[index].length))[:extents[index].length]
			err = file.visitExtent(*buffer, extents[index], start, end, visit)
		}
		if err != nil {
			return fmt.Errorf("row file %s: %w", file.getName(), err)
		}
	}
	return nil
}

// selectExtents returns the extents that can hold the pages [start, end).
func (f *indexedFile) selectExtents(start, end int) (_ []extent, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isIndexed {
		if f.extents, err = f.listBlocks(); err != nil {
			return nil, err
		}
		f.isIndexed = true
	}
	countUpTo := func(pageIndex int) int {
		return sort.Search(len(f.extents), func(index int) bool { return int(f.extents[index].firstPage) > pageIndex })
	}
	return slices.Clone(f.extents[max(countUpTo(start)-1, 0):countUpTo(end-1)]), nil
}

// listBlocks reads the start of each block. Their first pages ascend, so a read of all pages verifies each of them.
func (f *indexedFile) listBlocks() (blocks []extent, err error) {
	for offset, checksum := int64(0), computeInitialChecksum(f.fileInfo); ; {
		var header [blockHeaderBytes]byte
		if err := f.ReadAt(header[:], offset); err != nil {
			return nil, err
		}
		block := extent{
			offset: offset + blockHeaderBytes, length: binary.LittleEndian.Uint32(header[:]),
			startChecksum: checksum, endChecksum: binary.LittleEndian.Uint32(header[4:]),
		}
		if block.length == 0 && block.endChecksum == checksum {
			return blocks, nil
		}
		if err := f.ReadAt(header[:4], block.offset); err != nil {
			return nil, err
		}
		block.firstPage = binary.LittleEndian.Uint32(header[:])
		if block.length == 0 || int(block.length) > targetBlockBytes+groupHeaderBytes+PageRowCount*f.rowBytes ||
			int(block.firstPage) >= countPages(int(f.rowCount)) ||
			len(blocks) > 0 && block.firstPage <= blocks[len(blocks)-1].firstPage {
			return nil, fmt.Errorf("%w: block %d has length %d and first page %d",
				ErrDamaged, len(blocks), block.length, block.firstPage)
		}
		blocks = append(blocks, block)
		offset, checksum = block.offset+int64(block.length), block.endChecksum
	}
}

// visitExtent reads source into groups, which has its length, and calls visit with those of the pages [start, end).
func (f *indexedFile) visitExtent(
	groups []byte, source extent, start, end int, visit func(*indexedFile, rowGroup),
) error {
	if err := f.ReadAt(groups, source.offset); err != nil {
		return err
	}
	if crc32.Update(source.startChecksum, checksumTable, groups) != source.endChecksum {
		return fmt.Errorf("%w: the groups at offset %d have a wrong checksum", ErrDamaged, source.offset)
	}
	hasOtherPages := false
	for rest := groups; len(rest) > 0; {
		next, length := f.decodeGroup(rest)
		if length == 0 {
			return fmt.Errorf("the groups at offset %d do not fit %d rows of %d bytes", source.offset, f.rowCount, f.rowBytes)
		}
		next.offset = source.offset + int64(len(groups)-len(rest)+groupHeaderBytes)
		if rest = rest[length:]; next.pageIndex >= start && next.pageIndex < end {
			visit(f, next)
		} else {
			hasOtherPages = true
		}
	}
	if hasOtherPages && len(groups) > 2*splitExtentBytes {
		f.splitExtent(groups, source)
	}
	return nil
}

// decodeGroup returns the first of groups with its encoded length, which is 0 if it is invalid.
func (f *indexedFile) decodeGroup(groups []byte) (group rowGroup, length int) {
	if len(groups) < groupHeaderBytes {
		return group, 0
	}
	group.pageIndex, group.mask = int(binary.LittleEndian.Uint32(groups)), binary.LittleEndian.Uint64(groups[4:])
	length = groupHeaderBytes + bits.OnesCount64(group.mask)*f.rowBytes
	if group.pageIndex*PageRowCount+bits.Len64(group.mask) > int(f.rowCount) || length > len(groups) {
		return group, 0
	}
	group.rows = groups[groupHeaderBytes:length]
	return group, length
}

// splitExtent replaces whole, whose verified content is groups, by its parts. A file has a few changed rows of every
// range of pages, so each read of a range would otherwise take a whole block from every file.
func (f *indexedFile) splitExtent(groups []byte, whole extent) {
	var parts []extent
	for offset, checksum := 0, whole.startChecksum; offset < len(groups); {
		start := offset
		for offset < len(groups) && offset-start < splitExtentBytes {
			_, length := f.decodeGroup(groups[offset:])
			offset += length
		}
		part := extent{
			offset: whole.offset + int64(start), length: uint32(offset - start),
			firstPage: binary.LittleEndian.Uint32(groups[start:]), startChecksum: checksum,
			endChecksum: crc32.Update(checksum, checksumTable, groups[start:offset]),
		}
		parts, checksum = append(parts, part), part.endChecksum
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	compareOffsets := func(a, b extent) int { return cmp.Compare(a.offset, b.offset) }
	if index, found := slices.BinarySearchFunc(f.extents, whole, compareOffsets); found && f.extents[index] == whole {
		f.extents = slices.Replace(f.extents, index, index+1, parts...)
	}
}
