package replica

import (
	"bytes"
	"encoding/binary"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
)

// blockQueue holds the woven blocks that the shared lane has not flushed. A flush of the log lane lets the
// company log drop their records, so it spools them to the log lane's store. The shared lane can
// therefore fall behind by any amount, in bounded memory.
type blockQueue struct {
	// lastSlot is the slot of the last woven block.
	lastSlot uint64
	// The slots from spoolStart up to spoolEnd are rows.
	spoolStart, spoolEnd uint64
	// recent holds the data of the last blocks, up to lastSlot.
	recent [][]byte
}

func makeSpoolKey(slot uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{tableSpooledBlocks}, slot)
}

func (q *blockQueue) getFirstRecentSlot() uint64 { return q.lastSlot + 1 - uint64(len(q.recent)) }

// appendBlock queues the block of the slot after lastSlot. With mustCopy it does not retain data, which
// is part of a whole log entry.
func (q *blockQueue) appendBlock(data []byte, mustCopy bool) {
	if mustCopy {
		data = bytes.Clone(data)
	}
	q.recent = append(q.recent, data)
	q.lastSlot++
}

// getRecentBlock returns the block of slot, unless that is spooled.
func (q *blockQueue) getRecentBlock(slot uint64) (data []byte, isRecent bool) {
	if first := q.getFirstRecentSlot(); slot >= first {
		return q.recent[slot-first], true
	}
	return nil, false
}

// releaseBlocks drops the blocks up to slot from memory.
func (q *blockQueue) releaseBlocks(slot uint64) {
	if first := q.getFirstRecentSlot(); slot >= first {
		clear(q.recent[:slot+1-first])
		q.recent = q.recent[slot+1-first:]
	}
}

// truncate drops the blocks after slot, which has ended their epoch.
func (q *blockQueue) truncate(store contract.State, slot uint64) {
	droppedCount := min(q.lastSlot-slot, uint64(len(q.recent)))
	q.recent = q.recent[:uint64(len(q.recent))-droppedCount]
	q.lastSlot = slot
	for ; q.spoolEnd > max(q.spoolStart, slot+1); q.spoolEnd-- {
		store.Delete(makeSpoolKey(q.spoolEnd - 1))
	}
}

// spoolBlocks makes store hold exactly the blocks after flushedSlot.
func (q *blockQueue) spoolBlocks(store contract.State, flushedSlot uint64) {
	for slot := q.spoolStart; slot < min(q.spoolEnd, flushedSlot+1); slot++ {
		store.Delete(makeSpoolKey(slot))
	}
	q.releaseBlocks(flushedSlot)
	for offset, data := range q.recent {
		store.Put(makeSpoolKey(q.getFirstRecentSlot()+uint64(offset)), data)
	}
	q.spoolStart, q.spoolEnd = flushedSlot+1, q.lastSlot+1
	q.recent = nil
}

// appendBlockQueue appends the first spooled slot and the last slot of a queue that was just spooled.
func appendBlockQueue(buffer []byte, queue *blockQueue) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, queue.spoolStart), queue.lastSlot)
}

func readBlockQueue(reader *codec.Reader) blockQueue {
	queue := blockQueue{spoolStart: reader.ReadUint(), lastSlot: reader.ReadUint()}
	queue.spoolEnd = queue.lastSlot + 1
	return queue
}
