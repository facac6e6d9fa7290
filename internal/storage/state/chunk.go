package state

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/nerova-freight/ledger/internal/storage/table"
)

// In-memory layout of a row in a chunk:
//
//	isObsolete u8 | isDeleted 1 bit, spareBytes 7 bits | keyBytes u16 | valueCapacity u32 | key | value | spare
//
// Only the writer accesses isObsolete, so it can be set while flushes and iterators read the row.
const (
	rowHeaderBytes = 8
	deletedBit     = 1 << 7
	maxSpareBytes  = deletedBit - 1
)

func getEncodedBytes(row *table.Row) int {
	return rowHeaderBytes + len(row.Key) + len(row.Value)
}

// rowData is a sequence of encoded rows, addressed by byte offset.
type rowData []byte

// appendRow requires that d has the capacity for the row.
func (d rowData) appendRow(appended *table.Row, spareBytes int) rowData {
	offset := len(d)
	d = d[:offset+getEncodedBytes(appended)+spareBytes]
	binary.LittleEndian.PutUint64(d[offset:], uint64(len(appended.Key))<<16|uint64(len(appended.Value)+spareBytes)<<32)
	copy(d[offset+rowHeaderBytes:], appended.Key)
	d.setValue(uint32(offset), appended.Value, appended.IsDeleted, spareBytes)
	return d
}

// setValue requires that value and spareBytes fill the row's value capacity.
func (d rowData) setValue(offset uint32, value []byte, isDeleted bool, spareBytes int) {
	d[offset+1] = byte(spareBytes)
	if isDeleted {
		d[offset+1] |= deletedBit
	}
	copy(d[d.getValueOffset(offset):], value)
}

func (d rowData) getValueOffset(offset uint32) uint32 {
	return offset + rowHeaderBytes + uint32(binary.LittleEndian.Uint16(d[offset+2:]))
}

func (d rowData) getValueCapacity(offset uint32) int {
	return int(binary.LittleEndian.Uint32(d[offset+4:]))
}

func (d rowData) getKey(offset uint32) []byte {
	keyEnd := d.getValueOffset(offset)
	return d[offset+rowHeaderBytes : keyEnd : keyEnd]
}

func (d rowData) getValue(offset uint32) []byte {
	valueEnd := d.getNextOffset(offset) - uint32(d[offset+1]&maxSpareBytes)
	return d[d.getValueOffset(offset):valueEnd:valueEnd]
}

func (d rowData) getRow(offset uint32) table.Row {
	if d.isDeleted(offset) {
		return table.Row{Key: d.getKey(offset), IsDeleted: true}
	}
	return table.Row{Key: d.getKey(offset), Value: d.getValue(offset)}
}

func (d rowData) getNextOffset(offset uint32) uint32 {
	return d.getValueOffset(offset) + uint32(d.getValueCapacity(offset))
}

func (d rowData) isDeleted(offset uint32) bool { return d[offset+1]&deletedBit != 0 }

func (d rowData) isObsolete(offset uint32) bool { return d[offset] != 0 }

func (d rowData) markObsolete(offset uint32) { d[offset] = 1 }

// keyRange is the interval [start, end). A nil end is unbounded.
type keyRange struct {
	start, end []byte
}

func (r keyRange) contains(key []byte) bool {
	return bytes.Compare(key, r.start) >= 0 && (r.end == nil || bytes.Compare(key, r.end) < 0)
}

// chunk is an append-only buffer of rows, and the unit in which the cache allocates and frees
// memory. Its memory is never reused, so a flush or an iterator can outlive its eviction.
type chunk struct {
	data rowData
	// sequence orders the chunks that received writes, from 1. It is 0 for a chunk of clean rows.
	sequence uint64
	// id is the index of the chunk in rowCache.chunks.
	id uint32
	// liveBytes is the size of the rows that are not obsolete.
	liveBytes int64

	sortOnce      sync.Once
	sortedOffsets []uint32
}

// getSortedOffsets sorts a chunk that receives no more rows, once for all its iterators and flushes.
func (c *chunk) getSortedOffsets() []uint32 {
	c.sortOnce.Do(func() { c.sortedOffsets = c.data.sortRows(keyRange{}) })
	return c.sortedOffsets
}
