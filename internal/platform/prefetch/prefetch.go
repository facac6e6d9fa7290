// Package prefetch asks the processor to cache memory before its use, so that the misses overlap.
package prefetch

import "unsafe"

// CacheLineBytes is the size of a cache line on the usual processors.
const CacheLineBytes = 64

// LoadAddresses starts loading the cache line of each of addresses, and does not wait for them.
func LoadAddresses(addresses []unsafe.Pointer) { prefetchAddresses(addresses) }

// LoadBytes calls LoadAddresses for each cache line of data.
func LoadBytes(data []byte) {
	var addresses [32]unsafe.Pointer
	for offset := 0; offset < len(data); {
		count := 0
		for ; count < len(addresses) && offset < len(data); count++ {
			addresses[count] = unsafe.Pointer(&data[offset])
			offset += CacheLineBytes
		}
		prefetchAddresses(addresses[:count])
	}
}

// LoadFirstLines calls LoadAddresses for the start of each of buffers.
func LoadFirstLines(buffers [][]byte) {
	var addresses [32]unsafe.Pointer
	for len(buffers) > 0 {
		count := min(len(buffers), len(addresses))
		for index, buffer := range buffers[:count] {
			addresses[index] = unsafe.Pointer(unsafe.SliceData(buffer))
		}
		prefetchAddresses(addresses[:count])
		buffers = buffers[count:]
	}
}
