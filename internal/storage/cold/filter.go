package cold

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A filter is a sequence of pages, each for an equal range of hashes. A page holds the sorted fingerprints of its
// keys in the Elias-Fano code, with as many bits as fill it:
//
//	64 bits      the key count n
//	upper bits   for each bucket, a 1 for each of its fingerprints and then a 0
//	lower bits   for each fingerprint, its index in the bucket
//
// It passes 0.03% of absent keys, a seventh of what a blocked Bloom filter of its size does.
const (
	filterBitsPerKey = 14
	filterPageBytes  = 2<<10 - tagBytes
	countBitCount    = 64
	codeBitCount     = 8*filterPageBytes - countBitCount
	// maxPageKeyCount is the most that a page can encode. A fuller page passes every key.
	maxPageKeyCount  = codeBitCount / 2
	maxLowerBitCount = 24
)

// filterPage is a little-endian array of bits.
type filterPage []byte

func getFilterPageCount(keyCount int) int { return keyCount*filterBitsPerKey/codeBitCount + 1 }

// splitHash returns the page of hash, and its offset in that page's range as a fraction of 2^64.
func splitHash(hash uint64, pageCount int) (pageIndex int, fraction uint64) {
	page, fraction := bits.Mul64(hash, uint64(pageCount))
	return int(page), fraction
}

// pageLayout is the code of a page with keyCount keys.
type pageLayout struct{ keyCount, lowerBitCount, bucketCount int }

func newPageLayout(keyCount int) pageLayout {
	lowerBitCount := min(codeBitCount/max(keyCount, 1)-2, maxLowerBitCount)
	return pageLayout{keyCount, lowerBitCount, codeBitCount - keyCount*(lowerBitCount+1)}
}

func (l pageLayout) splitFingerprint(fraction uint64) (bucket int, lower uint64) {
	fingerprint, _ := bits.Mul64(fraction, uint64(l.bucketCount)<<l.lowerBitCount)
	return int(fingerprint >> l.lowerBitCount), fingerprint & (1<<l.lowerBitCount - 1)
}

func (l pageLayout) getLowerOffset(keyIndex int) int {
	return countBitCount + l.keyCount + l.bucketCount + keyIndex*l.lowerBitCount
}

func (p filterPage) setBits(offset int, value uint64) {
	for index, rest := offset/8, value<<(offset%8); rest != 0; index, rest = index+1, rest>>8 {
		p[index] |= byte(rest)
	}
}

func (p filterPage) getBits(offset, count int) uint64 {
	var word [8]byte
	copy(word[:], p[offset/8:])
	return binary.LittleEndian.Uint64(word[:]) >> (offset % 8) & (1<<count - 1)
}

// encodeFilterPage sorts fractions, and returns their page.
func encodeFilterPage(fractions []uint64) filterPage {
	page := make(filterPage, filterPageBytes)
	page.setBits(0, uint64(len(fractions)))
	if len(fractions) > maxPageKeyCount {
		return page
	}
	slices.Sort(fractions)
	layout := newPageLayout(len(fractions))
	for keyIndex, fraction := range fractions {
		bucket, lower := layout.splitFingerprint(fraction)
		page.setBits(countBitCount+bucket+keyIndex, 1)
		page.setBits(layout.getLowerOffset(keyIndex), lower)
	}
	return page
}

func (p filterPage) mayContain(fraction uint64) bool {
	keyCount := binary.LittleEndian.Uint64(p)
	if keyCount > maxPageKeyCount {
		return true
	}
	layout := newPageLayout(int(keyCount))
	bucket, lower := layout.splitFingerprint(fraction)
	for offset := p.findBucket(bucket); p.getBits(offset, 1) == 1; offset++ {
		if p.getBits(layout.getLowerOffset(offset-countBitCount-bucket), layout.lowerBitCount) == lower {
			return true
		}
	}
	return false
}

// findBucket returns the offset of the upper bits of bucket.
func (p filterPage) findBucket(bucket int) int {
	offset, zeroCount := countBitCount, 0
	for ; bucket-zeroCount > 64; offset += 64 {
		zeroCount += bits.OnesCount64(^binary.LittleEndian.Uint64(p[offset/8:]))
	}
	for ; zeroCount < bucket; offset++ {
		zeroCount += int(^p[offset/8] >> (offset % 8) & 1)
	}
	return offset
}
