package table

import (
	"runtime"
	"sync"
)

const hashChunkLength = 4096

var hashChunkPool = sync.Pool{New: func() any { return new([hashChunkLength]KeyHash) }}

// hashList holds the hashes of a table's keys in small chunks. Growing one slice to tens of megabytes copies it
// without preemption, and a garbage collection stops all goroutines while it waits for that (journal/tail-latency.md).
type hashList struct {
	chunks []*[hashChunkLength]KeyHash
	count  int
}

func (l *hashList) addHash(hash KeyHash) {
	if l.count%hashChunkLength == 0 {
		chunk, _ := hashChunkPool.Get().(*[hashChunkLength]KeyHash)
		l.chunks = append(l.chunks, chunk)
	}
	l.chunks[l.count/hashChunkLength][l.count%hashChunkLength] = hash
	l.count++
}

// takeFilter returns the filter of the hashes. No hash may be added afterwards.
func (l *hashList) takeFilter() Filter {
	filter := NewFilter(l.count)
	for index, chunk := range l.chunks {
		for _, hash := range chunk[:min(hashChunkLength, l.count-index*hashChunkLength)] {
			filter.AddHash(hash)
		}
		hashChunkPool.Put(chunk)
		runtime.Gosched()
	}
	l.chunks = nil
	return filter
}
