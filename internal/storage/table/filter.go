package table

import "github.com/cespare/xxhash/v2"

// A filter is a blocked Bloom filter. A key sets one bit in each 64-bit word of one block, so a lookup touches one
// cache line. The block index ascends with the hash. About 0.2% of absent keys pass.
const (
	filterBitsPerKey = 14
	filterBlockBytes = 64
	// filterPageBytes is what a lookup reads from a filter that is not resident.
	filterPageBytes = 2 << 10
)

// KeyHash is the hash of a key for all filters.
type KeyHash uint64

// HashKey returns the XXH64 of key.
func HashKey(key []byte) KeyHash { return KeyHash(xxhash.Sum64(key)) }

// scaleTo maps the hash to [0, count), in ascending order.
func (h KeyHash) scaleTo(count int) int { return int(uint64(h) >> 32 * uint64(count) >> 32) }

// getBitIndexes returns eight 6-bit indexes, which are mixed so that they do not follow the block index.
func (h KeyHash) getBitIndexes() uint64 { return uint64(h^h>>32) * 0x9e3779b97f4a7c15 >> 16 }

func getFilterBytes(rowCount int) int {
	return (rowCount*filterBitsPerKey/8/filterBlockBytes + 1) * filterBlockBytes
}

// findFilterBlock returns the offset of the block for hash in a filter of filterBytes.
func findFilterBlock(hash KeyHash, filterBytes int) int {
	return hash.scaleTo(filterBytes/filterBlockBytes) * filterBlockBytes
}

// Filter holds the blocks of a filter.
type Filter []byte

// NewFilter returns an empty filter for keyCount keys.
func NewFilter(keyCount int) Filter { return make(Filter, getFilterBytes(keyCount)) }

// AddHash adds a key.
func (f Filter) AddHash(hash KeyHash) {
	block := (*[filterBlockBytes]byte)(f[findFilterBlock(hash, len(f)):])
	indexes := hash.getBitIndexes()
	for offset := 0; offset < filterBlockBytes; offset += 8 {
		byteOrder.PutUint64(block[offset:], byteOrder.Uint64(block[offset:])|1<<(indexes%64))
		indexes /= 64
	}
}

// matchFilterBlock reports whether the block that data starts with may contain hash.
func matchFilterBlock(data []byte, hash KeyHash) bool {
	block := (*[filterBlockBytes]byte)(data)
	indexes, allSet := hash.getBitIndexes(), uint64(1)
	for offset := 0; offset < filterBlockBytes; offset += 8 {
		allSet &= byteOrder.Uint64(block[offset:]) >> (indexes % 64)
		indexes /= 64
	}
	return allSet == 1
}
