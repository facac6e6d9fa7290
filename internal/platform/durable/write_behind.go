package durable

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// journal/precompressed-blocks.md has the measurements behind these values.
const (
	// writebackBytes is how much is written between requests to start writeback.
	// Without them, one sync would queue all its bytes ahead of other files' syncs.
	writebackBytes = 512 << 10
	pageBytes      = 4096
	// evictionBytes is the unit of eviction. It is a multiple of the largest
	// folio, because the kernel evicts only whole ones.
	evictionBytes = 2 << 20
	// A unit that is written within maxEvictedWriteTime is evicted. A file that
	// grows more slowly stays cached for its readers.
	maxEvictedWriteTime = 2 * time.Second
)

// WriteBehind paces the writeback of a file that grows at its end, and keeps a
// fast-growing one from filling the page cache. It makes nothing durable.
type WriteBehind struct {
	file vfs.File
	// writebackEnd is the offset up to which writeback has been started.
	writebackEnd int64
	// unitTime is when writebackEnd entered its unit.
	unitTime time.Time
}

// NewWriteBehind returns the WriteBehind of file, which has length bytes.
func NewWriteBehind(file vfs.File, length int64) WriteBehind {
	return WriteBehind{file: file, writebackEnd: length}
}

// HandleWrite reports that the file has grown to length bytes at the time now.
func (w *WriteBehind) HandleWrite(length int64, now time.Time) {
	if length-w.writebackEnd < writebackBytes {
		return
	}
	// The last, partial page is left out: a write to a page under writeback may block.
	start, end := w.writebackEnd, length&^(pageBytes-1)
	StartWriteback(w.file, start, end-start)
	w.writebackEnd = end
	if offset, byteCount := w.selectEviction(start, end, now); byteCount > 0 {
		evictPages(w.file, offset, byteCount)
	}
}

// selectEviction returns the range to evict after writeback has advanced from
// start to end. It stays a whole unit behind end, because
// only pages whose writeback has finished can be evicted.
func (w *WriteBehind) selectEviction(start, end int64, now time.Time) (offset, byteCount int64) {
	startUnit, endUnit := start/evictionBytes, end/evictionBytes
	if startUnit == endUnit {
		return 0, 0
	}
	isFast := now.Sub(w.unitTime) < maxEvictedWriteTime
	if w.unitTime = now; !isFast {
		return 0, 0
	}
	offset = max(startUnit-1, 0) * evictionBytes
	return offset, (endUnit-1)*evictionBytes - offset
}
