package state

import (
	"bytes"
	"math"
	"sort"

	"github.com/nerova-freight/ledger/internal/storage/table"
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
}

// keyCode is an offset-value code: it describes a key by the position and value of the first byte
// that differs from a lower key, its base. Two different codes with one base order their keys, so
// most comparisons read no key, however long a prefix the keys share.
type keyCode uint32

const (
	codeOfEqualKey     keyCode = 0
	codeOfExhaustedRun keyCode = math.MaxUint32
)

// encodeKey returns the code of key for a base that shares prefixBytes with it.
func encodeKey(key []byte, prefixBytes int) keyCode {
	if prefixBytes == len(key) {
		return codeOfEqualKey
	}
	return keyCode(MaxKeyBytes-prefixBytes)<<8 | keyCode(key[prefixBytes])
}

// mergeNode is the current key of the run at runIndex.
type mergeNode struct {
	code     keyCode
	runIndex uint32
}

// rowMerger yields the latest unflushed row of each key, in key order, deleted rows included.
type rowMerger struct {
	// runs are ordered oldest first.
	runs []runCursor
	// nodes is a tournament tree whose leaf len(runs) + i is run i. nodes[0] is the winner. Every
	// other node holds the loser of its comparison, with that comparison's winner as its base.
	nodes []mergeNode
}

func newRowMerger(rows unflushedRows, bounds keyRange) *rowMerger {
	merger := &rowMerger{}
	for _, sealed := range rows.sealedChunks {
		offsets := sealed.getSortedOffsets()
		findLowerBound := func(key []byte) int {
			return sort.Search(len(offsets), func(i int) bool { return bytes.Compare(sealed.data.getKey(offsets[i]), key) >= 0 })
		}
		if bounds.end != nil {
			offsets = offsets[:findLowerBound(bounds.end)]
		}
		merger.addRun(sealed.data, offsets[findLowerBound(bounds.start):])
	}
	merger.addRun(rows.openRows, rows.openRows.sortRows(bounds))
	merger.nodes = []mergeNode{{code: codeOfExhaustedRun}}
	if len(merger.runs) > 0 {
		merger.nodes = make([]mergeNode, len(merger.runs))
		merger.nodes[0] = merger.buildSubtree(1)
	}
	return merger
}

func (m *rowMerger) addRun(data rowData, offsets []uint32) {
	if len(offsets) > 0 {
		m.runs = append(m.runs, runCursor{data.getKey(offsets[0]), data, offsets})
	}
}

// buildSubtree returns the winner below the node at index, with the empty key as its base.
func (m *rowMerger) buildSubtree(index int) (winner mergeNode) {
	if runIndex := index - len(m.runs); runIndex >= 0 {
		return mergeNode{encodeKey(m.runs[runIndex].key, 0), uint32(runIndex)}
	}
	winner, m.nodes[index] = m.compareKeys(m.buildSubtree(2*index), m.buildSubtree(2*index+1), 0)
	return winner
}

// compareKeys orders two nodes whose keys share knownBytes. Of equal keys the newer one wins.
func (m *rowMerger) compareKeys(a, b mergeNode, knownBytes int) (winner, loser mergeNode) {
	keyOfA, keyOfB := m.runs[a.runIndex].key, m.runs[b.runIndex].key
	prefixBytes := table.MeasureCommonPrefix(keyOfA, keyOfB, knownBytes)
	codeOfA, codeOfB := encodeKey(keyOfA, prefixBytes), encodeKey(keyOfB, prefixBytes)
	if codeOfA < codeOfB || codeOfA == codeOfB && a.runIndex > b.runIndex {
		return a, mergeNode{codeOfB, b.runIndex}
	}
	return b, mergeNode{codeOfA, a.runIndex}
}

// popRow returns the next row, or false at the end. The row stays valid.
func (m *rowMerger) popRow() (table.Row, bool) {
	if m.nodes[0].code == codeOfExhaustedRun {
		return table.Row{}, false
	}
	run := &m.runs[m.nodes[0].runIndex]
	data, offset := run.data, run.offsets[0]
	for m.advanceWinner(); m.nodes[0].code == codeOfEqualKey; {
		m.advanceWinner()
	}
	return data.getRow(offset), true
}

// advanceWinner replaces the winner with the next key, whose base it becomes.
func (m *rowMerger) advanceWinner() {
	winner := m.nodes[0]
	winner.code = m.runs[winner.runIndex].advance()
	for index := (len(m.runs) + int(winner.runIndex)) / 2; index > 0; index /= 2 {
		other := m.nodes[index]
		if other.code == winner.code && other.code != codeOfExhaustedRun {
			knownBytes := 0
			if other.code != codeOfEqualKey {
				knownBytes = MaxKeyBytes - int(other.code>>8) + 1
			}
			winner, other = m.compareKeys(winner, other, knownBytes)
		} else if other.code < winner.code {
			winner, other = other, winner
		}
		m.nodes[index] = other
	}
	m.nodes[0] = winner
}

// advance moves to the next row, and returns the code of its key with the previous one as the base.
func (c *runCursor) advance() keyCode {
	if c.offsets = c.offsets[1:]; len(c.offsets) == 0 {
		return codeOfExhaustedRun
	}
	// Sorted rows are scattered in their chunk.
	if len(c.offsets)%prefetchGroupCount == 1 && len(c.offsets) > 1 {
		var group prefetchGroup
		for _, offset := range c.offsets[1:][:prefetchGroupCount] {
			group.addRow(c.data[offset:])
		}
		group.prefetch()
	}
	previous := c.key
	c.key = c.data.getKey(c.offsets[0])
	return encodeKey(c.key, table.MeasureCommonPrefix(previous, c.key, 0))
}
