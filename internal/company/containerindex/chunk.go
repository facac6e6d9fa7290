package containerindex

import (
	"math/rand/v2"
	"slices"
	"sort"
	"unsafe"
)

const maxChunkRowCount = 1024

// chunk holds consecutive rows, with the statistics by which a scan skips them without reading the disk.
type chunk struct {
	chunkStatistics
	// rowCount is the number of distinct keys in resident and spilled.
	rowCount int
	// resident is sorted. Each of its rows replaces the spilled one with the same key.
	resident []packedRow
	spilled  spilledRows
	// blocks is nil unless spilled has rows.
	blocks *blockStatistics
}

type chunkStatistics struct {
	unresolvedCount, retryCount int
	// pendingCount is the number of unresolved rows without flagRetry.
	pendingCount int
	// hiddenLabelCount is the number of rows that have verdictUnreadable under a filter of labels alone.
	hiddenLabelCount int
	// lastChangeIndex is the greatest changeIndex of the rows.
	lastChangeIndex uint64
	// removalCount is the number of replaced rows that labels and minTimes may still include.
	removalCount int
	labels       labelFilter
	// groups counts the resolved rows.
	groups []rowGroup
}

type rowGroup struct {
	rowClass
	rowCount int16
	minTimes startTimes
}

func newChunk() *chunk {
	return &chunk{chunkStatistics: chunkStatistics{labels: labelFilter{&labelFilterLines{}, rand.Uint64() | 1}}}
}

// searchRows returns the offset of the first of rows whose key is at least key.
func searchRows(rows []packedRow, key rowKey) (offset int, found bool) {
	offset = sort.Search(len(rows), func(offset int) bool { return !rows[offset].key.isBefore(key) })
	return offset, offset < len(rows) && rows[offset].key == key
}

// countRow adds row to the statistics if delta is 1, and removes it if delta is -1.
func (c *chunk) countRow(row *packedRow, delta int, names *dictionary) {
	c.lastChangeIndex = max(c.lastChangeIndex, row.changeIndex)
	if row.flags&flagRetry != 0 {
		c.retryCount += delta
	} else if row.flags&flagUnresolved != 0 {
		c.pendingCount += delta
	}
	if row.flags&flagUnresolved != 0 {
		c.unresolvedCount += delta
		return
	}
	c.countLabels(row, delta, &names.moveHashes[row.moveID])
	index := 0
	for index < len(c.groups) && c.groups[index].rowClass != row.rowClass {
		index++
	}
	if index == len(c.groups) {
		c.groups = append(c.groups, rowGroup{rowClass: row.rowClass, minTimes: row.startTimes})
	}
	group := &c.groups[index]
	group.minTimes.heldSince = min(group.minTimes.heldSince, row.heldSince)
	group.minTimes.inYardSince = min(group.minTimes.inYardSince, row.inYardSince)
	if group.rowCount += int16(delta); group.rowCount == 0 {
		c.groups = slices.Delete(c.groups, index, index+1)
	}
	if delta < 0 {
		c.removalCount++
	}
}

func (c *chunk) countLabels(row *packedRow, delta int, hashes *labelHashes) {
	isHidden := row.holder != 0 && (row.state == 0 || !row.access.IsReadable())
	if isHidden {
		c.hiddenLabelCount += delta
		if c.blocks != nil {
			c.blocks.hiddenLabelCounts[c.spilled.findBlock(row.key)] += int16(delta)
		}
	} else if delta > 0 && row.moveID != 0 {
		if c.labels.addLabels(hashes); c.blocks != nil {
			c.blocks.addLabels(c.spilled.findBlock(row.key), hashes)
		}
	}
}

// countRows computes the exact statistics of rows, which are all of the chunk's.
func (c *chunk) countRows(rows []packedRow, names *dictionary) {
	c.chunkStatistics, *c.labels.lines = chunkStatistics{groups: c.groups[:0], labels: c.labels}, labelFilterLines{}
	if c.blocks = nil; c.spilled.rowCount > 0 {
		c.blocks = &blockStatistics{}
	}
	names.prefetchHashes(rows)
	for offset := range rows {
		c.countRow(&rows[offset], 1, names)
	}
}

// storeRow writes row to address, which is in this chunk.
func (c *chunk) storeRow(address rowAddress, row *packedRow, names *dictionary) {
	if address.row != nil {
		c.countRow(address.row, -1, names)
	} else {
		c.rowCount++
	}
	if c.countRow(row, 1, names); address.isResident {
		c.resident[address.offset] = *row
		return
	}
	if length := len(c.resident); length == cap(c.resident) {
		c.resident = append(slices.Grow([]packedRow(nil), length+max(8, length/8)), c.resident...)
	}
	c.resident = slices.Insert(c.resident, address.offset, *row)
}

// readRows returns all rows, which may be in buffer, or nil after a failure of file.
func (c *chunk) readRows(file *spillFile, buffer *rowBuffer) []packedRow {
	if c.spilled.rowCount == 0 {
		return c.resident
	}
	return c.readBlocks(file, buffer, 0, c.spilled.getBlockCount())
}

// readBlocks is readRows for the keys of the spilled blocks [first, end).
func (c *chunk) readBlocks(file *spillFile, buffer *rowBuffer, first, end int) []packedRow {
	spilled, resident := buffer[:min(end*blockRowCount, c.spilled.rowCount)-first*blockRowCount], c.resident
	if !file.readRows(&c.spilled, first, spilled) {
		return nil
	}
	if end < c.spilled.getBlockCount() {
		offset, _ := searchRows(resident, c.spilled.firstKeys[end])
		resident = resident[:offset]
	}
	if first > 0 {
		offset, _ := searchRows(resident, c.spilled.firstKeys[first])
		resident = resident[offset:]
	}
	// The merge runs backwards within buffer, and merged[:start] is what it has yet to fill.
	merged := buffer[:min(len(spilled)+len(resident), c.rowCount)]
	start := len(merged)
	for index := len(resident) - 1; index >= 0; index-- {
		row, offset := &resident[index], len(spilled)
		for offset > 0 && row.key.isBefore(spilled[offset-1].key) {
			offset--
		}
		start -= copy(merged[start-len(spilled[offset:]):], spilled[offset:]) + 1
		if offset > 0 && spilled[offset-1].key == row.key {
			offset--
		}
		merged[start], spilled = *row, spilled[:offset]
	}
	return merged[start-copy(merged[start-len(spilled):], spilled):]
}

// memoryUsage is the memory that chunks take for their resident rows, and for all else.
type memoryUsage struct{ rowBytes, statisticsBytes int64 }

// add adds the usage of counted if sign is 1, and subtracts it if sign is -1.
func (u *memoryUsage) add(counted *chunk, sign int64) {
	const chunkBytes = int(unsafe.Sizeof(chunk{}) + unsafe.Sizeof(labelFilterLines{}) + unsafe.Sizeof(rowKey{}))
	u.rowBytes += sign * int64(cap(counted.resident)*packedRowSize)
	u.statisticsBytes += sign * int64(chunkBytes+cap(counted.groups)*int(unsafe.Sizeof(rowGroup{})))
	if counted.blocks != nil {
		u.statisticsBytes += sign * int64(unsafe.Sizeof(blockStatistics{}))
	}
}
