package rowtable

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"sync"
)

const (
	// A slot is 0 if empty. Otherwise up to rowIndexBits low bits hold a row's index plus 1, and the rest hash bits.
	rowIndexBits = 29
	slotBytes    = 4
	// shardCount divides the index, so that one insertion never rehashes more than a small part of it.
	shardCount     = 256
	maxLoadPercent = 85
)

// index is a hash table with linear probing. Its seed is random, so no sender can choose colliding keys.
type index struct {
	seed   maphash.Seed
	shards [shardCount]shard
}

type shard struct {
	slots    region
	rowCount int
	// indexMask selects a slot's bits for the row's index. Each other bit halves the reads of other keys' rows.
	indexMask uint32
}

func newIndex() index { return index{seed: maphash.MakeSeed()} }

func (x *index) hashKey(key []byte) uint64 { return maphash.Bytes(x.seed, key) }

func (x *index) release() {
	for _, released := range &x.shards {
		released.slots.release()
	}
	clear(x.shards[:])
}

// newShard returns a shard with spare slots beyond rowCount. The spare part depends on shardIndex, so that the
// shards, which fill at the same rate, do not all grow at the same time.
func (t *Table) newShard(shardIndex uint64, rowCount int) shard {
	slotCount := 16 + rowCount*13/10 + rowCount*int(shardIndex)/(3*shardCount)
	return shard{slots: allocateRegion(slotCount * slotBytes), indexMask: 1<<bits.Len(uint(2*t.rowCount)) - 1}
}

func (s *shard) isFull() bool { return (s.rowCount+1)*slotBytes*100 > len(s.slots)*maxLoadPercent }

func (s *shard) getFirstOffset(hash uint64) int {
	return int((hash>>32)*uint64(len(s.slots)/slotBytes)>>32) * slotBytes
}

func (s *shard) getNextOffset(offset int) int {
	if offset+slotBytes == len(s.slots) {
		return 0
	}
	return offset + slotBytes
}

func (s *shard) getSlot(offset int) uint32 { return binary.LittleEndian.Uint32(s.slots[offset:]) }

func (s *shard) insertRow(hash uint64, rowIndex int) {
	offset := s.getFirstOffset(hash)
	for s.getSlot(offset) != 0 {
		offset = s.getNextOffset(offset)
	}
	binary.LittleEndian.PutUint32(s.slots[offset:], uint32(hash)&^s.indexMask|uint32(rowIndex+1))
	s.rowCount++
}

func (s *shard) getSlotRow(slot uint32) int { return int(slot&s.indexMask) - 1 }

func (s *shard) matchesHash(slot uint32, hash uint64) bool { return slot^uint32(hash) <= s.indexMask }

func (t *Table) findRow(key []byte) (rowIndex int, found bool) {
	hash := t.index.hashKey(key)
	target := &t.index.shards[hash%shardCount]
	if target.rowCount == 0 {
		return 0, false
	}
	for offset := target.getFirstOffset(hash); ; offset = target.getNextOffset(offset) {
		slot := target.getSlot(offset)
		if slot == 0 {
			return 0, false
		}
		if target.matchesHash(slot, hash) && bytes.Equal(t.getKey(target.getSlotRow(slot)), key) {
			return target.getSlotRow(slot), true
		}
	}
}

func (t *Table) indexRow(hash uint64, rowIndex int) {
	target := &t.index.shards[hash%shardCount]
	if target.isFull() || uint32(rowIndex) >= target.indexMask {
		t.growShard(hash % shardCount)
	}
	target.insertRow(hash, rowIndex)
}

func (t *Table) growShard(shardIndex uint64) {
	previous := t.index.shards[shardIndex]
	grown := t.newShard(shardIndex, previous.rowCount*9/8)
	// Copying the keys in a loop of their own lets the processor overlap their cache misses.
	keyBytes := t.layout.KeyBytes
	rowIndexes, keys := make([]int, 0, previous.rowCount), make([]byte, 0, previous.rowCount*keyBytes)
	for offset := 0; offset < len(previous.slots); offset += slotBytes {
		if slot := previous.getSlot(offset); slot != 0 {
			rowIndexes = append(rowIndexes, previous.getSlotRow(slot))
		}
	}
	for _, rowIndex := range rowIndexes {
		keys = append(keys, t.getKey(rowIndex)...)
	}
	for position, rowIndex := range rowIndexes {
		grown.insertRow(t.index.hashKey(keys[position*keyBytes:][:keyBytes]), rowIndex)
	}
	previous.slots.release()
	t.index.shards[shardIndex] = grown
}

// buildIndex indexes all rows of a table that was just loaded. Each worker fills its own range of shards.
func (t *Table) buildIndex() {
	workerCount := uint64(t.getLoadWorkerCount())
	for shardIndex := range uint64(shardCount) {
		t.index.shards[shardIndex] = t.newShard(shardIndex, t.rowCount/shardCount)
	}
	var group sync.WaitGroup
	for worker := range workerCount {
		group.Go(func() {
			type hashedRow struct {
				hash  uint64
				index int
			}
			// Inserting in batches lets the processor overlap the slots' cache misses.
			batch := make([]hashedRow, 0, 256)
			for rowIndex := 0; rowIndex < t.rowCount; batch = batch[:0] {
				for ; rowIndex < t.rowCount && len(batch) < cap(batch); rowIndex++ {
					if hash := t.index.hashKey(t.getKey(rowIndex)); hash%shardCount*workerCount/shardCount == worker {
						batch = append(batch, hashedRow{hash, rowIndex})
					}
				}
				for _, row := range batch {
					t.indexRow(row.hash, row.index)
				}
			}
		})
	}
	group.Wait()
}
