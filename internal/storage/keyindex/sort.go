package keyindex

import "slices"

const (
	digitBits  = 12
	digitCount = 8 * hashBytes / digitBits
)

func (w write) getDigit(position int) uint64 {
	return w.hash >> (64 - 8*hashBytes + position*digitBits) % (1 << digitBits)
}

// sortByHash returns a copy of writes, reversed, after a stable least-significant-digit radix sort.
func sortByHash(writes []write) []write {
	writes, sorted := slices.Clone(writes), make([]write, len(writes))
	slices.Reverse(writes)
	for position := range digitCount {
		var offsets [1<<digitBits + 1]int
		for _, next := range writes {
			offsets[next.getDigit(position)+1]++
		}
		for digit := range 1 << digitBits {
			offsets[digit+1] += offsets[digit]
		}
		for _, next := range writes {
			offset := &offsets[next.getDigit(position)]
			sorted[*offset] = next
			*offset++
		}
		writes, sorted = sorted, writes
	}
	return writes
}
