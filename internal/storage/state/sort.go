package state

import (
	"bytes"
	"slices"

	"github.com/nerova-freight/ledger/internal/storage/table"
)

// maxInsertionSortCount is the number of rows up to which insertion sort beats another radix pass.
const maxInsertionSortCount = 12

// sortRows returns the offset of the last row of each key in bounds, in key order.
func (d rowData) sortRows(bounds keyRange) []uint32 {
	var offsets []uint32
	isUnbounded := len(bounds.start) == 0 && bounds.end == nil
	for offset := uint32(0); int(offset) < len(d); offset = d.getNextOffset(offset) {
		if isUnbounded || bounds.contains(d.getKey(offset)) {
			offsets = append(offsets, offset)
		}
	}
	// The sort is stable, so the last row of a key comes first and survives the compaction.
	slices.Reverse(offsets)
	d.sortOffsets(offsets, make([]uint32, len(offsets)), 0)
	return slices.CompactFunc(offsets, func(a, b uint32) bool { return bytes.Equal(d.getKey(a), d.getKey(b)) })
}

// sortOffsets is a stable most-significant-digit radix sort of rows whose keys share their first
// depth bytes. It recurses only into buckets of at most half the rows, so its stack is logarithmic.
func (d rowData) sortOffsets(offsets, scratch []uint32, depth int) {
	for len(offsets) > maxInsertionSortCount {
		depth = d.findFirstDifference(offsets, depth)
		// Bucket 0 holds the keys that end at depth. They are equal and need no sorting.
		getBucket := func(offset uint32) int {
			if key := d.getKey(offset); depth < len(key) {
				return int(key[depth]) + 1
			}
			return 0
		}
		var bucketEnds [257]uint32
		for _, offset := range offsets {
			bucketEnds[getBucket(offset)]++
		}
		var total uint32
		for bucket, count := range bucketEnds {
			bucketEnds[bucket], total = total, total+count
		}
		for _, offset := range offsets {
			end := &bucketEnds[getBucket(offset)]
			scratch[*end] = offset
			*end++
		}
		copy(offsets, scratch)

		depth++
		var largeBucket []uint32
		for bucket := 1; bucket < len(bucketEnds); bucket++ {
			if rows := offsets[bucketEnds[bucket-1]:bucketEnds[bucket]]; 2*len(rows) > len(offsets) {
				largeBucket = rows
			} else if len(rows) > 1 {
				d.sortOffsets(rows, scratch, depth)
			}
		}
		offsets = largeBucket
	}
	for sortedCount, offset := range offsets {
		suffix, index := d.getKey(offset)[depth:], sortedCount
		for ; index > 0 && bytes.Compare(suffix, d.getKey(offsets[index-1])[depth:]) < 0; index-- {
			offsets[index] = offsets[index-1]
		}
		offsets[index] = offset
	}
}

// findFirstDifference returns the length of the prefix that the keys share, which is at least depth.
func (d rowData) findFirstDifference(offsets []uint32, depth int) int {
	shared := d.getKey(offsets[0])[depth:]
	for _, offset := range offsets[1:] {
		shared = shared[:table.MeasureCommonPrefix(shared, d.getKey(offset)[depth:], 0)]
		if len(shared) == 0 {
			break
		}
	}
	return depth + len(shared)
}
