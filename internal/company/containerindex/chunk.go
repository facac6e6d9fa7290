package containerindex

import (
	"slices"
	"sort"
)

const (
	maxChunkRowCount = 1024
	// chunkGrowthRowCount is the spare capacity of a chunk that has grown.
	chunkGrowthRowCount = 64
	labelFilterBits     = 8192
)

// chunk holds consecutive rows, with the statistics by which a scan skips them.
type chunk struct {
	rows []packedRow
	// groups counts the resolved rows.
	groups                      []rowGroup
	unresolvedCount, retryCount int
	// pendingCount is the number of unresolved rows without flagRetry.
	pendingCount int
	// lastChangeIndex is the greatest changeIndex of the rows.
	lastChangeIndex uint64
	// removalCount is the number of replaced rows that labelFilter and minTimes may still include.
	removalCount int
	// labelFilter is a Bloom filter of the rows' label hashes.
	labelFilter [labelFilterBits / 64]uint64
}

type rowGroup struct {
	rowClass
	rowCount int16
	minTimes startTimes
}

// searchRow returns the offset of the first row whose key is at least key.
func (c *chunk) searchRow(key rowKey) int {
	return sort.Search(len(c.rows), func(offset int) bool { return !c.rows[offset].key.isBefore(key) })
}

func getFilterBits(hash uint32) [2]uint32 {
	return [2]uint32{hash % labelFilterBits, hash / labelFilterBits % labelFilterBits}
}

func (c *chunk) mayContainLabels(hashes *labelHashes) bool {
	for _, hash := range hashes {
		for _, bit := range getFilterBits(hash) {
			if hash != 0 && c.labelFilter[bit/64]&(1<<(bit%64)) == 0 {
				return false
			}
		}
	}
	return true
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
	index := slices.IndexFunc(c.groups, func(group rowGroup) bool { return group.rowClass == row.rowClass })
	if index < 0 {
		index, c.groups = len(c.groups), append(c.groups, rowGroup{rowClass: row.rowClass, minTimes: row.startTimes})
	}
	group := &c.groups[index]
	group.minTimes.heldSince = min(group.minTimes.heldSince, row.heldSince)
	group.minTimes.inYardSince = min(group.minTimes.inYardSince, row.inYardSince)
	if group.rowCount += int16(delta); group.rowCount == 0 {
		c.groups = slices.Delete(c.groups, index, index+1)
	}
	if delta < 0 {
		c.removalCount++
		return
	}
	for _, hash := range &names.moveHashes[row.moveID] {
		for _, bit := range getFilterBits(hash) {
			c.labelFilter[bit/64] |= 1 << (bit % 64)
		}
	}
}

// setRows replaces the rows, and computes exact statistics.
func (c *chunk) setRows(rows []packedRow, names *dictionary) {
	*c = chunk{rows: rows, groups: c.groups[:0]}
	for offset := range rows {
		c.countRow(&rows[offset], 1, names)
	}
}

func (c *chunk) insertRow(offset int, row *packedRow, names *dictionary) {
	if len(c.rows) == cap(c.rows) {
		c.rows = append(make([]packedRow, 0, len(c.rows)+chunkGrowthRowCount), c.rows...)
	}
	c.rows = slices.Insert(c.rows, offset, *row)
	c.countRow(row, 1, names)
}

func (c *chunk) replaceRow(offset int, row *packedRow, names *dictionary) {
	c.countRow(&c.rows[offset], -1, names)
	c.rows[offset] = *row
	if c.countRow(row, 1, names); c.removalCount > len(c.rows) {
		c.setRows(c.rows, names)
	}
}
