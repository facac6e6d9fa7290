package nerovav1

import (
	"math/bits"
	"sync"
)

// encodeBuffers holds the buffers of encoded messages.
var encodeBuffers bufferPool

// bufferPool implements mem.BufferPool with a pool for each power of two, and does not clear a buffer.
// gRPC's default pool clears a whole mebibyte for each message over 32 KiB.
type bufferPool struct{ pools [bits.UintSize]sync.Pool }

// Get returns a buffer of length bytes with undefined contents. length must be positive.
func (p *bufferPool) Get(length int) *[]byte {
	exponent := bits.Len(uint(length - 1))
	if buffer, isPooled := p.pools[exponent].Get().(*[]byte); isPooled {
		*buffer = (*buffer)[:length]
		return buffer
	}
	return new(make([]byte, length, 1<<exponent))
}

// Put takes back a buffer from Get.
func (p *bufferPool) Put(buffer *[]byte) { p.pools[bits.Len(uint(cap(*buffer)))-1].Put(buffer) }
