package table

import "bytes"

// indexFanout keeps an index block near 4 KiB.
const indexFanout = 256

// indexBlock locates adjacent frames by key. Its integers are little-endian and 32 bits wide:
//
//	the entry count n
//	n + 1 pairs: the file offset of the frame, and the offset of its key among the keys
//	the keys
//
// An entry's key is a lower bound of the frame's keys, without the prefix that all keys of the table share. The
// table's first key is empty.
type indexBlock []byte

// indexEntry is an entry of an indexBlock that is being built.
type indexEntry struct {
	key    []byte
	offset int64
}

// appendIndexBlock appends the index of frames that end at endOffset.
func appendIndexBlock(buffer []byte, entries []indexEntry, endOffset int64) []byte {
	buffer = byteOrder.AppendUint32(buffer, uint32(len(entries)))
	var keys []byte
	for _, entry := range entries {
		buffer = byteOrder.AppendUint32(byteOrder.AppendUint32(buffer, uint32(entry.offset)), uint32(len(keys)))
		keys = append(keys, entry.key...)
	}
	buffer = byteOrder.AppendUint32(byteOrder.AppendUint32(buffer, uint32(endOffset)), uint32(len(keys)))
	return append(buffer, keys...)
}

func (b indexBlock) getCount() int { return int(byteOrder.Uint32(b)) }

// getOffset returns where frame index starts, which is also where the previous one ends.
func (b indexBlock) getOffset(index int) int64 { return int64(byteOrder.Uint32(b[4+8*index:])) }

// findEntry returns the index of the last entry whose key is at most keySuffix, or 0.
func (b indexBlock) findEntry(keySuffix []byte) int {
	low, high := 0, b.getCount()
	keys := b[4+8*(high+1):]
	for high-low > 1 {
		middle := (low + high) / 2
		key := keys[byteOrder.Uint32(b[8+8*middle:]):byteOrder.Uint32(b[16+8*middle:])]
		if bytes.Compare(key, keySuffix) <= 0 {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}
