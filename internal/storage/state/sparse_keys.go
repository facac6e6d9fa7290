package state

import (
	"bytes"
	"hash/maphash"
)

const (
	// sparseWordCount words let about 1% of the absent keys pass among a million present ones.
	sparseWordCount = 1 << 18
	// maxScannedKeyCount limits the scan of TrackSparseKeys to about 0.2 s.
	maxScannedKeyCount = 2 << 20
)

// sparseKeys is a Bloom filter of all present keys with one prefix. A check costs at most one cache miss, instead of
// one for the row cache and one for each run of tables.
type sparseKeys struct {
	prefix []byte
	seed   maphash.Seed
	// words is nil until a key is added. Each key sets three bits of one word.
	words []uint64
}

// TrackSparseKeys speeds up the reads of absent keys that start with prefix, whose last byte must be below 255. It does
// nothing if the present ones are too many or unreadable. It needs the write lock.
func (s *Store) TrackSparseKeys(prefix []byte) {
	tracked, end := &sparseKeys{prefix: bytes.Clone(prefix), seed: maphash.MakeSeed()}, bytes.Clone(prefix)
	end[len(end)-1]++
	iterator, keyCount := s.NewIterator(prefix, end), 0
	for ; keyCount < maxScannedKeyCount && iterator.Next(); keyCount++ {
		tracked.addKey(iterator.Key())
	}
	if iterator.Close() == nil && keyCount < maxScannedKeyCount {
		s.sparse = tracked
	}
}

// coversKey reports whether key has the tracked prefix. k may be nil.
func (k *sparseKeys) coversKey(key []byte) bool { return k != nil && hasPrefix(key, k.prefix) }

// hasPrefix is bytes.HasPrefix for a prefix whose last byte distinguishes it from those of most other keys.
func hasPrefix(key, prefix []byte) bool {
	last := len(prefix) - 1
	return len(key) > last && key[last] == prefix[last] && string(key[:last]) == string(prefix[:last])
}

func (k *sparseKeys) locateBits(key []byte) (word *uint64, mask uint64) {
	hash := maphash.Bytes(k.seed, key)
	return &k.words[hash%sparseWordCount], 1<<(hash>>58) | 1<<(hash>>52%64) | 1<<(hash>>46%64)
}

func (k *sparseKeys) addKey(key []byte) {
	if k.words == nil {
		k.words = make([]uint64, sparseWordCount)
	}
	word, mask := k.locateBits(key)
	*word |= mask
}

// mayContain is false if the covered key is absent.
func (k *sparseKeys) mayContain(key []byte) bool {
	if k.words == nil {
		return false
	}
	word, mask := k.locateBits(key)
	return *word&mask == mask
}
