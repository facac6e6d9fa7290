package state

import (
	"bytes"
	"sort"
)

// unflushedRows is an immutable view of the dirty chunks, oldest first.
type unflushedRows struct {
	sealedChunks []*chunk
	openRows     rowData
}

// runCursor is a position in the sorted rows of one chunk.
type runCursor struct {
	key     []byte
	data    rowData
	offsets []uint32
	// recency is higher for a chunk that was written later.
	recency int
}

func (c *runCursor) precedes(other *runCursor) bool {
	order := bytes.Compare(c.key, other.key)
	return order < 0 || order == 0 && c.recency > other.recency
}

// rowMerger yields the latest unflushed row of each key, in key order, deleted rows included.
type rowMerger struct {
	// heap is a binary min-heap of the cursors that have rows left.
	heap []*runCursor
}

func newRowMerger(rows unflushedRows, bounds keyRange) *rowMerger {
	merger := &rowMerger{}
	for recency, sealed := range rows.sealedChunks {
		offsets := sealed.getSortedOffsets()
		findLowerBound := func(key []byte) int {
			return sort.Search(len(offsets), func(i int) bool { return bytes.Compare(sealed.data.getKey(offsets[i]), key) >= 0 })
		}
		if bounds.end != nil {
			offsets = offsets[:findLowerBound(bounds.end)]
		}
		merger.addRun(sealed.data, offsets[findLowerBound(bounds.start):], recency)
	}
	merger.addRun(rows.openRows, rows.openRows.sortRows(bounds), len(rows.sealedChunks))
	for index := len(merger.heap)/2 - 1; index >= 0; index-- {
		merger.siftDown(index)
	}
	return merger
}

func (m *rowMerger) addRun(data rowData, offsets []uint32, recency int) {
	if len(offsets) > 0 {
		m.heap = append(m.heap, &runCursor{data.getKey(offsets[0]), data, offsets, recency})
	}
}

// popRow returns the next row, or false at the end. The row stays valid.
func (m *rowMerger) popRow() (row, bool) {
	if len(m.heap) == 0 {
		return row{}, false
	}
	popped := m.heap[0].data.getRow(m.heap[0].offsets[0])
	m.advanceFirstCursor()
	for len(m.heap) > 0 && bytes.Equal(m.heap[0].key, popped.key) {
		m.advanceFirstCursor()
	}
	return popped, true
}

func (m *rowMerger) advanceFirstCursor() {
	if first := m.heap[0]; len(first.offsets) > 1 {
		first.offsets = first.offsets[1:]
		// Sorted rows are scattered in their chunk.
		if len(first.offsets)%prefetchGroupCount == 0 {
			var group prefetchGroup
			for _, offset := range first.offsets[:prefetchGroupCount] {
				group.addRow(first.data[offset:])
			}
			group.prefetch()
		}
		first.key = first.data.getKey(first.offsets[0])
	} else {
		last := len(m.heap) - 1
		m.heap[0], m.heap = m.heap[last], m.heap[:last]
	}
	m.siftDown(0)
}

func (m *rowMerger) siftDown(index int) {
	for child := 2*index + 1; child < len(m.heap); index, child = child, 2*child+1 {
		if child+1 < len(m.heap) && m.heap[child+1].precedes(m.heap[child]) {
			child++
		}
		if !m.heap[child].precedes(m.heap[index]) {
			return
		}
		m.heap[index], m.heap[child] = m.heap[child], m.heap[index]
	}
}
