package table

import (
	"io"
)

const (
	// MaxGroupFilterCount is the number of bits in the result of FilterGroup.MatchFilters.
	MaxGroupFilterCount = 64
	groupPageBytes      = 16 << 10
)

// FilterGroup reads a file that interleaves several filters, so that one read checks them all. Each page is a frame
// for an equal range of hashes. It holds, for each filter, a fixed number of blocks that covers that range.
type FilterGroup struct {
	frameReader
	// keyCounts gives the size of each filter.
	keyCounts []int
	pageCount int
	// sliceOffsets holds where each filter's blocks start in a page, and then where the last one's end.
	sliceOffsets []int
}

// NewFilterGroup returns a reader of the group with the given number. It does no I/O.
func NewFilterGroup(source Source, number uint64, keyCounts []int) *FilterGroup {
	totalBytes := 0
	for _, keyCount := range keyCounts {
		totalBytes += getFilterBytes(keyCount)
	}
	group := &FilterGroup{
		frameReader: frameReader{source: source, number: number},
		keyCounts:   keyCounts, pageCount: totalBytes/groupPageBytes + 1, sliceOffsets: []int{0},
	}
	for index, keyCount := range keyCounts {
		// A range can start and end inside a block.
		blockCount := getFilterBytes(keyCount)/filterBlockBytes/group.pageCount + 2
		group.sliceOffsets = append(group.sliceOffsets, group.sliceOffsets[index]+blockCount*filterBlockBytes)
	}
	return group
}

// GetKeyCounts returns the argument of NewFilterGroup.
func (g *FilterGroup) GetKeyCounts() []int { return g.keyCounts }

func (g *FilterGroup) getPageOffset(page int) int64 {
	return int64(page) * int64(g.sliceOffsets[len(g.keyCounts)]+checksumBytes)
}

// getSlice returns the blocks of a filter in the bytes of a page, and their offset in the filter.
func (g *FilterGroup) getSlice(data []byte, page, filterIndex int) (blocks []byte, filterOffset int) {
	firstHash := KeyHash((uint64(page)<<32 + uint64(g.pageCount) - 1) / uint64(g.pageCount) << 32)
	filterOffset = findFilterBlock(firstHash, getFilterBytes(g.keyCounts[filterIndex]))
	return data[g.sliceOffsets[filterIndex]:g.sliceOffsets[filterIndex+1]], filterOffset
}

// WriteFilters writes the group's file. Each of filters was created for its key count.
func (g *FilterGroup) WriteFilters(output io.Writer, filters []Filter) error {
	frame := make([]byte, g.getPageOffset(1))
	for page := range g.pageCount {
		clear(frame)
		for index, filter := range filters {
			blocks, filterOffset := g.getSlice(frame, page, index)
			copy(blocks, filter[filterOffset:])
		}
		if _, err := output.Write(appendChecksum(getPayload(frame), g.number, g.getPageOffset(page))); err != nil {
			return err
		}
	}
	return nil
}

// ReadFilters reverses WriteFilters.
func (g *FilterGroup) ReadFilters() (filters []Filter, err error) {
	for _, keyCount := range g.keyCounts {
		filters = append(filters, NewFilter(keyCount))
	}
	var frame []byte
	for page := 0; page < g.pageCount && err == nil; page++ {
		frame, err = g.readFrame(frame, g.getPageOffset(page), g.getPageOffset(page+1))
		for index, filter := range filters {
			blocks, filterOffset := g.getSlice(frame, page, index)
			copy(filter[filterOffset:], blocks)
		}
	}
	return filters, err
}

// MatchFilters reads one page. Bit i of the result is set if filter i may contain hash.
func (g *FilterGroup) MatchFilters(hash KeyHash) (matches uint64, err error) {
	buffers, _ := bufferPool.Get().(*readBuffers)
	defer bufferPool.Put(buffers)
	page := hash.scaleTo(g.pageCount)
	buffers.frames, err = g.readFrame(buffers.frames, g.getPageOffset(page), g.getPageOffset(page+1))
	for index, keyCount := range g.keyCounts {
		blocks, filterOffset := g.getSlice(buffers.frames, page, index)
		if matchFilterBlock(blocks[findFilterBlock(hash, getFilterBytes(keyCount))-filterOffset:], hash) {
			matches |= 1 << index
		}
	}
	return matches, err
}
