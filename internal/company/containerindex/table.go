package containerindex

import (
	"slices"
	"sort"
	"strings"
	"unsafe"
)

const (
	// defaultUndoCapacity holds the replaced rows of one minute at 4,000 moves a second.
	defaultUndoCapacity = 1 << 18
	// rowBytes includes a row's share of its chunk, and moveBytes a move's strings and its map entry.
	rowBytes  = int64(unsafe.Sizeof(packedRow{})) + 8
	moveBytes = 512
)

// table holds a row for each container, sorted by key, and the most recently replaced versions. It does no I/O.
type table struct {
	dictionary
	chunks []*chunk
	// startKeys holds the least key that each chunk can have.
	startKeys []rowKey
	rowCount  int
	// hasPendingRows is false only if no chunk has a pendingCount.
	hasPendingRows bool

	// undoLog is a ring of up to undoCapacity elements.
	undoLog                    []replacedRow
	undoCapacity, nextUndoSlot uint32
}

type replacedRow struct {
	packedRow
	// endIndex is the changeIndex of the next version.
	endIndex uint64
}

func newTable() *table {
	return &table{
		dictionary: newDictionary(), chunks: []*chunk{{}}, startKeys: []rowKey{{}}, undoCapacity: defaultUndoCapacity,
	}
}

func (t *table) estimateBytes() int64 {
	return int64(t.rowCount+len(t.undoLog))*rowBytes + int64(len(t.moves))*moveBytes
}

// rowAddress is where a key is, or would be inserted. It is valid until the next insertion.
type rowAddress struct {
	key                rowKey
	chunkIndex, offset int
	// row is nil if the key is absent.
	row *packedRow
}

func (t *table) findRow(key rowKey) rowAddress {
	chunkIndex := sort.Search(len(t.startKeys), func(index int) bool { return key.isBefore(t.startKeys[index]) }) - 1
	found := t.chunks[chunkIndex]
	address := rowAddress{key: key, chunkIndex: chunkIndex, offset: found.searchRow(key)}
	if address.offset < len(found.rows) && found.rows[address.offset].key == key {
		address.row = &found.rows[address.offset]
	}
	return address
}

// addVersion stores the values that a container has from the entry at changeIndex on. isFirst means that it did not
// exist before, unless the table has it.
func (t *table) addVersion(address rowAddress, changeIndex uint64, values *rowValues, isFirst bool) {
	row := t.packRow(address.key, values)
	row.changeIndex = changeIndex
	t.hasPendingRows = t.hasPendingRows || values.flags == flagUnresolved
	if address.row != nil {
		row.undoSlot = t.keepVersion(replacedRow{*address.row, changeIndex})
		t.chunks[address.chunkIndex].replaceRow(address.offset, &row, &t.dictionary)
		return
	}
	if isFirst {
		row.flags |= flagFirstVersion
	}
	if len(t.chunks[address.chunkIndex].rows) == maxChunkRowCount {
		t.splitChunk(address)
		address = t.findRow(address.key)
	}
	t.chunks[address.chunkIndex].insertRow(address.offset, &row, &t.dictionary)
	t.rowCount++
}

// splitChunk makes room at address. Keys that are added in ascending order leave full chunks.
func (t *table) splitChunk(address rowAddress) {
	full, added, startKey := t.chunks[address.chunkIndex], &chunk{}, address.key
	if rows := full.rows; address.offset < len(rows) || address.chunkIndex < len(t.chunks)-1 {
		full.setRows(slices.Clone(rows[:len(rows)/2]), &t.dictionary)
		added.setRows(slices.Clone(rows[len(rows)/2:]), &t.dictionary)
		startKey = added.rows[0].key
	}
	t.chunks = slices.Insert(t.chunks, address.chunkIndex+1, added)
	t.startKeys = slices.Insert(t.startKeys, address.chunkIndex+1, startKey)
}

func (t *table) keepVersion(replaced replacedRow) (slot uint32) {
	slot, t.nextUndoSlot = t.nextUndoSlot, (t.nextUndoSlot+1)%t.undoCapacity
	if int(slot) == len(t.undoLog) {
		t.undoLog = append(t.undoLog, replaced)
	} else {
		t.releaseMove(t.undoLog[slot].moveID)
		t.undoLog[slot] = replaced
	}
	return slot
}

// setValues replaces the values of the newest version of the existing row at address.
func (t *table) setValues(address rowAddress, values *rowValues) {
	old, row := *address.row, t.packRow(address.key, values)
	row.changeIndex, row.undoSlot, row.flags = old.changeIndex, old.undoSlot, row.flags|old.flags&flagFirstVersion
	t.chunks[address.chunkIndex].replaceRow(address.offset, &row, &t.dictionary)
	t.releaseMove(old.moveID)
}

// The results of findVersion for a container that did not exist, and for a version that is no longer kept.
var (
	absentVersion  = &packedRow{}
	unknownVersion = &packedRow{flags: flagUnresolved}
)

// findVersion returns the version of row after the first size entries.
func (t *table) findVersion(row *packedRow, size uint64) *packedRow {
	for row.changeIndex >= size {
		if row.flags&flagFirstVersion != 0 {
			return absentVersion
		}
		if int(row.undoSlot) >= len(t.undoLog) {
			return unknownVersion
		}
		previous := &t.undoLog[row.undoSlot]
		if previous.endIndex != row.changeIndex || previous.key != row.key {
			return unknownVersion
		}
		row = &previous.packedRow
	}
	return row
}

// invalidatePrefix makes every version of the containers whose numbers start with prefix unresolved.
func (t *table) invalidatePrefix(prefix string) {
	for address := t.findRow(encodeKey(prefix)); address.chunkIndex < len(t.chunks); address.chunkIndex++ {
		for rows := t.chunks[address.chunkIndex].rows; address.offset < len(rows); address.offset++ {
			address.row, address.key = &rows[address.offset], rows[address.offset].key
			if !strings.HasPrefix(address.key.decodeNumber(), prefix) {
				return
			}
			address.row.undoSlot, t.hasPendingRows = t.undoCapacity, true
			t.setValues(address, &rowValues{flags: flagUnresolved})
		}
		address.offset = 0
	}
}

// listRowsToResolve returns the numbers of up to maxCount rows after the number after: those with flagRetry if isRetry
// is set, and otherwise the other unresolved ones.
func (t *table) listRowsToResolve(after string, isRetry bool, maxCount int) (numbers []string) {
	afterKey := encodeKey(after)
	for _, current := range t.chunks[t.findRow(afterKey).chunkIndex:] {
		if (isRetry && current.retryCount == 0) || (!isRetry && current.pendingCount == 0) {
			continue
		}
		for offset := range current.rows {
			row := &current.rows[offset]
			if row.flags&(flagUnresolved|flagRetry) != 0 && (row.flags&flagRetry != 0) == isRetry &&
				afterKey.isBefore(row.key) {
				if numbers = append(numbers, row.key.decodeNumber()); len(numbers) == maxCount {
					return numbers
				}
			}
		}
	}
	return numbers
}
