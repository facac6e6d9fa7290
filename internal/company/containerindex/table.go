package containerindex

import (
	"slices"
	"sort"
	"strings"
	"unsafe"

	"github.com/nerova-freight/ledger/contract/custody"
)

const (
	// defaultUndoCapacity holds the replaced rows of one minute at 4,000 moves a second.
	defaultUndoCapacity = 1 << 18
	// moveBytes includes a move's strings and its map entry.
	moveBytes = 512
	// minStatisticsBytesPerRow is a row's share of a full chunk's statistics.
	minStatisticsBytesPerRow = 6
	// Resident rows get at least one part in minRowShareDivisor of the memory limit. With fewer, nearly every move
	// would rewrite a chunk.
	minRowShareDivisor = 16
)

// table holds a row for each container, sorted by key, and the most recently replaced versions. Above its memory limit
// it moves rows to a file, and its results then count only if spill.getError returns nil afterwards.
type table struct {
	dictionary
	chunks []*chunk
	// startKeys holds the least key that each chunk can have.
	startKeys []rowKey
	rowCount  int
	// hasPendingRows is false only if no chunk has a pendingCount.
	hasPendingRows bool

	memoryBytes int64
	usage       memoryUsage
	spill       spillFile
	// spillIndex is the last chunk that spillRows has examined.
	spillIndex int

	// undoLog is a ring of up to undoCapacity elements.
	undoLog                    []replacedRow
	undoCapacity, nextUndoSlot uint32
}

type replacedRow struct {
	packedRow
	// endIndex is the changeIndex of the next version.
	endIndex uint64
}

// newTable returns a table that takes memoryBytes, and has its spill file in directory.
func newTable(directory string, memoryBytes int64) *table {
	t := &table{
		dictionary: newDictionary(), undoCapacity: defaultUndoCapacity,
		memoryBytes: memoryBytes, spill: spillFile{directory: directory},
	}
	t.insertChunk(0, rowKey{})
	return t
}

// estimateFixedBytes returns the memory that no spill frees.
func (t *table) estimateFixedBytes() int64 {
	return t.usage.statisticsBytes + int64(cap(t.undoLog))*int64(unsafe.Sizeof(replacedRow{})) +
		int64(len(t.moves))*moveBytes
}

// rowAddress is where a key is, or would be inserted. It is valid until the next change of the table.
type rowAddress struct {
	key rowKey
	// offset is among the chunk's resident rows, which have the key if isResident is set.
	chunkIndex, offset int
	isResident         bool
	// row is nil if the key is absent.
	row *packedRow
}

func (t *table) findChunk(key rowKey) (chunkIndex int) {
	return sort.Search(len(t.startKeys), func(index int) bool { return key.isBefore(t.startKeys[index]) }) - 1
}

func (t *table) findRow(key rowKey) rowAddress {
	address := rowAddress{key: key, chunkIndex: t.findChunk(key)}
	found := t.chunks[address.chunkIndex]
	if address.offset, address.isResident = searchRows(found.resident, key); address.isResident {
		address.row = &found.resident[address.offset]
	} else {
		address.row = t.spill.findRow(&found.spilled, key)
	}
	return address
}

// selectRowsAfter returns those of rows whose keys follow after.
func selectRowsAfter(rows []packedRow, after rowKey) []packedRow {
	offset, found := searchRows(rows, after)
	if found {
		offset++
	}
	return rows[offset:]
}

// addVersion stores the values that a container has from the entry at changeIndex on. isFirst means that it did not
// exist before, unless the table has it.
func (t *table) addVersion(address rowAddress, changeIndex uint64, values *rowValues, isFirst bool) {
	row := t.packRow(address.key, values)
	row.changeIndex = changeIndex
	t.hasPendingRows = t.hasPendingRows || values.flags == flagUnresolved
	if address.row != nil {
		row.undoSlot = t.keepVersion(replacedRow{*address.row, changeIndex})
	} else {
		if isFirst {
			row.flags |= flagFirstVersion
		}
		if t.chunks[address.chunkIndex].rowCount == maxChunkRowCount {
			t.splitChunk(address)
			address = t.findRow(address.key)
		}
		t.rowCount++
	}
	t.storeRow(address, &row)
}

func (t *table) storeRow(address rowAddress, row *packedRow) {
	if t.spill.getError() != nil {
		return // address may be false.
	}
	target := t.chunks[address.chunkIndex]
	t.usage.add(target, -1)
	if target.storeRow(address, row, &t.dictionary); target.removalCount > target.rowCount {
		buffer := acquireRowBuffer()
		defer rowBuffers.Put(buffer)
		target.countRows(target.readRows(&t.spill, buffer), &t.dictionary)
	}
	t.usage.add(target, 1)
	t.spillRows()
}

func (t *table) insertChunk(chunkIndex int, startKey rowKey) *chunk {
	added := newChunk()
	t.chunks, t.startKeys = slices.Insert(t.chunks, chunkIndex, added), slices.Insert(t.startKeys, chunkIndex, startKey)
	t.usage.add(added, 1)
	return added
}

// setRows replaces the rows of target by a resident copy of rows.
func (t *table) setRows(target *chunk, rows []packedRow) {
	t.usage.add(target, -1)
	target.resident, target.rowCount, target.spilled.rowCount = slices.Clone(rows), len(rows), 0
	target.countRows(rows, &t.dictionary)
	t.usage.add(target, 1)
	t.hasPendingRows = t.hasPendingRows || target.pendingCount > 0
}

// splitChunk makes room at address. Keys that are added in ascending order leave full chunks.
func (t *table) splitChunk(address rowAddress) {
	full, buffer := t.chunks[address.chunkIndex], acquireRowBuffer()
	defer rowBuffers.Put(buffer)
	switch rows := full.readRows(&t.spill, buffer); {
	case rows == nil:
	case address.chunkIndex == len(t.chunks)-1 && rows[len(rows)-1].key.isBefore(address.key):
		t.insertChunk(address.chunkIndex+1, address.key)
	default:
		t.setRows(t.insertChunk(address.chunkIndex+1, rows[len(rows)/2].key), rows[len(rows)/2:])
		t.setRows(full, rows[:len(rows)/2])
	}
}

// spillRows writes chunks to the spill file until the table is within its memory limit. It takes them in turn, so under
// scattered moves each has twice the average number of resident rows when it is written.
func (t *table) spillRows() {
	maxRowBytes := max(t.memoryBytes-t.estimateFixedBytes(), t.memoryBytes/minRowShareDivisor)
	for t.usage.rowBytes > maxRowBytes && t.spill.getError() == nil {
		t.spillIndex = (t.spillIndex + 1) % len(t.chunks)
		target := t.chunks[t.spillIndex]
		if int64(2*cap(target.resident)*packedRowSize*len(t.chunks)) < t.usage.rowBytes {
			continue
		}
		buffer := acquireRowBuffer()
		rows := buffer[:copy(buffer[:], target.readRows(&t.spill, buffer))]
		t.spill.writeRows(&target.spilled, buffer, len(rows))
		t.usage.add(target, -1)
		target.resident = nil
		target.countRows(rows, &t.dictionary)
		rowBuffers.Put(buffer)
		t.usage.add(target, 1)
	}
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
	row := t.replaceValues(*address.row, values)
	t.storeRow(address, &row)
}

// replaceValues returns the version old with other values. It releases the move of old.
func (t *table) replaceValues(old packedRow, values *rowValues) packedRow {
	row := t.packRow(old.key, values)
	row.changeIndex, row.undoSlot, row.flags = old.changeIndex, old.undoSlot, row.flags|old.flags&flagFirstVersion
	t.releaseMove(old.moveID)
	return row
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
	first, last := encodeKey(prefix), encodeKey(prefix+strings.Repeat("Z", custody.MaxMarkingLength))
	buffer := acquireRowBuffer()
	defer rowBuffers.Put(buffer)
	for _, target := range t.chunks[t.findChunk(first) : t.findChunk(last)+1] {
		rows := target.readRows(&t.spill, buffer)
		for offset := range rows {
			if row := &rows[offset]; !row.key.isBefore(first) && !last.isBefore(row.key) {
				*row = t.replaceValues(*row, &rowValues{flags: flagUnresolved})
				row.undoSlot = t.undoCapacity
			}
		}
		t.setRows(target, rows)
		t.spillRows()
	}
}

// listRowsToResolve returns the numbers of up to maxCount rows after the number after: those with flagRetry if isRetry
// is set, and otherwise the other unresolved ones.
func (t *table) listRowsToResolve(after string, isRetry bool, maxCount int) (numbers []string) {
	afterKey, buffer := encodeKey(after), acquireRowBuffer()
	defer rowBuffers.Put(buffer)
	for _, current := range t.chunks[t.findChunk(afterKey):] {
		if (isRetry && current.retryCount == 0) || (!isRetry && current.pendingCount == 0) {
			continue
		}
		rows := selectRowsAfter(current.readRows(&t.spill, buffer), afterKey)
		for offset := range rows {
			if row := &rows[offset]; row.flags&(flagUnresolved|flagRetry) != 0 && (row.flags&flagRetry != 0) == isRetry {
				if numbers = append(numbers, row.key.decodeNumber()); len(numbers) == maxCount {
					return numbers
				}
			}
		}
	}
	return numbers
}
