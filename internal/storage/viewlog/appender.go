package viewlog

import (
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/view"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// maxBatchedEntryBytes is the length above which an entry is hashed alone, without a copy.
	maxBatchedEntryBytes = 1024
	// maxBatchedEntryCount keeps the copies of entries in the processor's cache.
	maxBatchedEntryCount = 128
)

// pendingRecord is a record that appender.appendPending adds to the log with id.
type pendingRecord struct {
	location
	id consortium.MemberID
	// entryOffset is its index in appender.entryHashes.
	entryOffset int
}

// appender appends the records of the shared chain to the heads of the logs.
type appender struct {
	// heads is indexed by ID.
	heads   []head
	pending []pendingRecord
	// entryHashes lacks the last batchedCount entries, which are in hasher.
	entryHashes  []view.Hash
	batchedCount int
	hasher       hasher
	scratch      []byte
	// prefetchSum keeps the compiler from removing the loads of prefetchHeads.
	prefetchSum byte
}

// getHead returns the head with id, which is valid until its next call.
func (a *appender) getHead(id consortium.MemberID) *head {
	if missingCount := int(id) + 1 - len(a.heads); missingCount > 0 {
		a.heads = append(a.heads, make([]head, missingCount)...)
	}
	return &a.heads[id]
}

// addEntryHash returns the offset that the leaf hash of entry gets in entryHashes.
func (a *appender) addEntryHash(entry []byte) (offset int) {
	offset = len(a.entryHashes) + a.batchedCount
	if len(entry) > maxBatchedEntryBytes {
		a.hashBatchedEntries()
		a.entryHashes = append(a.entryHashes, tlog.RecordHash(entry))
		return offset
	}
	a.hasher.addLeaf(entry)
	if a.batchedCount++; a.batchedCount == maxBatchedEntryCount {
		a.hashBatchedEntries()
	}
	return offset
}

func (a *appender) hashBatchedEntries() {
	a.entryHashes, a.batchedCount = append(a.entryHashes, a.hasher.takeHashes()...), 0
}

// addBatchRecords adds the records of the slot header at index. findID returns 0 unless origin is a view member.
func (a *appender) addBatchRecords(index uint64, header *ledger.Entry, findID func(origin string) consortium.MemberID) {
	firstIndex := index + 1
	for offset := range header.Batches {
		if id := findID(header.Batches[offset].Origin); id != 0 {
			a.scratch = appendBatchRecord(a.scratch[:0], header, offset, firstIndex)
			a.pending = append(a.pending, pendingRecord{location{index, true, offset}, id, a.addEntryHash(a.scratch)})
		}
		firstIndex += uint64(header.Batches[offset].TransactionCount)
	}
}

// appendBatchRecord appends the entry that stands for the batch at offset in a slot header.
func appendBatchRecord(buffer []byte, header *ledger.Entry, offset int, firstIndex uint64) []byte {
	return ledger.AppendEntry(buffer, &ledger.Entry{
		Kind: ledger.KindBatchRecord, Epoch: header.Epoch, Slot: header.Slot, Time: header.Time,
		SharedStart: firstIndex, Batches: header.Batches[offset : offset+1],
	})
}

// addTransaction adds the encoded entry at index to the logs of its audience.
func (a *appender) addTransaction(index uint64, part ledger.ViewPart, entry []byte) {
	entryOffset := a.addEntryHash(entry)
	for id := range part.VisitAudience {
		a.pending = append(a.pending, pendingRecord{location{index: index}, id, entryOffset})
	}
}

func (a *appender) addPublicEntry(index uint64, entry []byte) {
	a.pending = append(a.pending, pendingRecord{location{index: index}, ledger.PublicLogID, a.addEntryHash(entry)})
}

func (a *appender) discardPending() {
	a.hashBatchedEntries()
	a.pending, a.entryHashes = a.pending[:0], a.entryHashes[:0]
}

// appendPending changes the heads, and passes each filled page to putPage. It appends their IDs to changed.
func (a *appender) appendPending(
	changed []consortium.MemberID, putPage func(id consortium.MemberID, number uint64, value []byte),
) []consortium.MemberID {
	a.hashBatchedEntries()
	for records := range slices.Chunk(a.pending, maxBatchedEntryCount) {
		a.prefetchHeads(records)
		for _, record := range records {
			a.scratch = view.AppendRecordLeaf(a.scratch[:0], record.index, &a.entryHashes[record.entryOffset])
			a.hasher.addLeaf(a.scratch)
		}
		for offset, leaf := range a.hasher.takeHashes() {
			id := records[offset].id
			target := a.getHead(id)
			if page := target.addRecord(records[offset].location, leaf); page != nil {
				putPage(id, target.edge.Size/pageRecordCount-1, page)
			}
			changed = append(changed, id)
		}
	}
	a.discardPending()
	return changed
}

// prefetchHeads loads the heads of records into the processor's cache, in one short loop whose misses overlap.
func (a *appender) prefetchHeads(records []pendingRecord) {
	var sum byte
	for _, record := range records {
		if int(record.id) >= len(a.heads) {
			continue
		}
		loaded := &a.heads[record.id]
		for index := 0; index < len(loaded.edge.Hashes); index += 2 {
			sum += loaded.edge.Hashes[index][0]
		}
		if len(loaded.locations) > 0 && loaded.name != "" {
			sum += loaded.locations[0] + loaded.locations[len(loaded.locations)-1] + loaded.name[0]
		}
	}
	a.prefetchSum = sum
}
