package containerindex

import "math/bits"

// labelFilter is a Bloom filter of label hashes, each of which sets bitsPerLabel bits of one cache line. A false
// positive costs a read of the chunk, so it has four bytes for each row.
type labelFilter struct {
	lines *labelFilterLines
	// multiplier is random and odd. Otherwise a few common labels would be a false positive in every chunk at once.
	multiplier uint64
}

type labelFilterLines [64][8]uint64

const bitsPerLabel = 6

// locateLabel returns the line of hash, and nine bits for each of its positions in that.
func (f labelFilter) locateLabel(hash uint32) (line *[8]uint64, positions uint64) {
	high, low := bits.Mul64(uint64(hash)<<32|uint64(hash), f.multiplier)
	return &f.lines[(high^low)>>58], high ^ low
}

func (f labelFilter) addLabels(hashes *labelHashes) {
	for _, hash := range hashes {
		if hash != 0 {
			line, positions := f.locateLabel(hash)
			for range bitsPerLabel {
				line[positions/64%8] |= 1 << (positions % 64)
				positions >>= 9
			}
		}
	}
}

func (f labelFilter) mayContainLabels(hashes *labelHashes) bool {
	isPresent := uint64(1)
	for _, hash := range hashes {
		if hash != 0 {
			line, positions := f.locateLabel(hash)
			for range bitsPerLabel { // Without a branch, the cache misses of consecutive chunks overlap.
				isPresent &= line[positions/64%8] >> (positions % 64)
				positions >>= 9
			}
		}
	}
	return isPresent != 0
}

// blockFilterBits make blockStatistics fill an allocation of 2 KiB.
const blockFilterBits = 1024 - maxBlockCount

// blockStatistics lets a filter of labels read only some blocks of a spilled chunk. A block stands for the keys from
// its first one to that of the next, so it also counts resident rows.
type blockStatistics struct {
	hiddenLabelCounts [maxBlockCount]int16
	// labelMasks is a Bloom filter for each block. An element has one bit of each.
	labelMasks [blockFilterBits]uint16
}

// locateBlockLabel returns the elements of labelMasks for hash.
func locateBlockLabel(hash uint32) [3]uint32 {
	return [...]uint32{hash % blockFilterBits, hash >> 10 % blockFilterBits, hash >> 20 % blockFilterBits}
}

func (s *blockStatistics) addLabels(blockIndex int, hashes *labelHashes) {
	for _, hash := range hashes {
		for _, index := range locateBlockLabel(hash) {
			s.labelMasks[index] |= 1 << blockIndex
		}
	}
}

// selectBlocks returns a bit for each block that may contain the labels.
func (s *blockStatistics) selectBlocks(hashes *labelHashes) (mask uint16) {
	mask = ^mask
	for _, hash := range hashes {
		for _, index := range locateBlockLabel(hash) {
			if hash != 0 {
				mask &= s.labelMasks[index]
			}
		}
	}
	return mask
}
