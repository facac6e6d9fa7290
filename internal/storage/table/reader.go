package table

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// Source is the file of a table. It is safe for concurrent use.
type Source interface {
	// ReadAt fills buffer from offset, or returns an error.
	ReadAt(buffer []byte, offset int64) error
	// Repair is called with the damage that a read has found. If it returns nil, the read is repeated once.
	Repair(cause error) error
}

// frameReader reads checked frames from a file.
type frameReader struct {
	source Source
	number uint64
}

// readFrames returns the frameCount adjacent frames whose boundaries getOffset returns, reusing buffer.
func (r *frameReader) readFrames(buffer []byte, frameCount int, getOffset func(index int) int64) ([]byte, error) {
	start := getOffset(0)
	length := int(getOffset(frameCount) - start)
	buffer = slices.Grow(buffer[:0], length)[:length]
	readOnce := func() error {
		err := r.source.ReadAt(buffer, start)
		for index := 0; index < frameCount && err == nil; index++ {
			err = checkFrame(buffer[getOffset(index)-start:getOffset(index+1)-start], r.number, getOffset(index))
		}
		return err
	}
	err := readOnce()
	if !errors.Is(err, damage.ErrDamaged) {
		return buffer, err
	}
	if err := r.source.Repair(err); err != nil {
		return buffer, err
	}
	return buffer, readOnce()
}

func (r *frameReader) readFrame(buffer []byte, start, end int64) ([]byte, error) {
	return r.readFrames(buffer, 1, func(index int) int64 { return [...]int64{start, end}[index] })
}

// Reader reads a table. It is safe for concurrent use.
type Reader struct {
	Layout
	frameReader
	// prefixBytes is the length of the prefix that all keys share.
	prefixBytes int
	root        atomic.Pointer[indexBlock]
	summary     atomic.Pointer[summary]
}

// summary is the resident part of a table.
type summary struct {
	// index holds the frames of the index blocks.
	index  []byte
	filter []byte
}

// NewReader returns a reader of the table with the given number. It does no I/O.
func NewReader(source Source, number uint64, layout Layout) *Reader {
	return &Reader{
		Layout: layout, frameReader: frameReader{source: source, number: number},
		prefixBytes: MeasureCommonPrefix(layout.FirstKey, layout.LastKey, 0),
	}
}

// LoadSummary makes the filter and the index resident.
func (r *Reader) LoadSummary() error {
	if r.IsResident() {
		return nil
	}
	root, err := r.loadRoot()
	if err != nil {
		return err
	}
	index, err := r.readFrames(nil, root.getCount(), root.getOffset)
	if err != nil {
		return err
	}
	filter, err := r.readFilter()
	if err == nil {
		r.summary.Store(&summary{index: index, filter: filter})
	}
	return err
}

// UnloadSummary reverses LoadSummary.
func (r *Reader) UnloadSummary() { r.summary.Store(nil) }

// IsResident reports whether the filter and the index are in memory.
func (r *Reader) IsResident() bool { return r.summary.Load() != nil }

func (r *Reader) loadRoot() (indexBlock, error) {
	if root := r.root.Load(); root != nil {
		return *root, nil
	}
	root, err := r.readFrame(nil, r.RootOffset, r.FilterOffset)
	if err == nil {
		r.root.Store(new(indexBlock(root)))
	}
	return root, err
}

// getFilterPageOffset returns where a page of the filter starts, or where the last one ends.
func (r *Reader) getFilterPageOffset(page int) int64 {
	return r.FilterOffset + int64(min(page*filterPageBytes, getFilterBytes(r.RowCount))+page*checksumBytes)
}

func (r *Reader) readFilter() ([]byte, error) {
	pageCount := (getFilterBytes(r.RowCount) + filterPageBytes - 1) / filterPageBytes
	frames, err := r.readFrames(nil, pageCount, r.getFilterPageOffset)
	filter := frames[:0]
	for frame := range slices.Chunk(frames, filterPageBytes+checksumBytes) {
		filter = append(filter, getPayload(frame)...)
	}
	return filter, err
}

// MayContainAny is false if the filters of all readers are resident and exclude hash. It does no I/O.
func MayContainAny(readers []*Reader, hash KeyHash) bool {
	blocks := make([][]byte, 0, 16)
	for _, reader := range readers {
		summary := reader.summary.Load()
		if summary == nil {
			return true
		}
		blocks = append(blocks, summary.filter[findFilterBlock(hash, len(summary.filter)):])
	}
	// This loop is short and does not branch on the data, so its misses to main memory overlap.
	var firstWords uint64
	for _, block := range blocks {
		firstWords |= byteOrder.Uint64(block)
	}
	return firstWords != 0 && slices.ContainsFunc(blocks, func(block []byte) bool { return matchFilterBlock(block, hash) })
}

// readBuffers holds the memory that a lookup reuses.
type readBuffers struct{ index, frames, rows []byte }

var bufferPool = sync.Pool{New: func() any { return new(readBuffers) }}

// CheckFilter is false if the filter excludes hash. It reads a page of a filter that is not resident.
func (r *Reader) CheckFilter(hash KeyHash) (bool, error) {
	if summary := r.summary.Load(); summary != nil {
		return matchFilterBlock(summary.filter[findFilterBlock(hash, len(summary.filter)):], hash), nil
	}
	buffers, _ := bufferPool.Get().(*readBuffers)
	defer bufferPool.Put(buffers)
	offset := findFilterBlock(hash, getFilterBytes(r.RowCount))
	page := offset / filterPageBytes
	var err error
	buffers.frames, err = r.readFrame(buffers.frames, r.getFilterPageOffset(page), r.getFilterPageOffset(page+1))
	return err == nil && matchFilterBlock(buffers.frames[offset%filterPageBytes:], hash), err
}

// FindRow returns a copy of the row of key, which must be within the table's range. It does not use the filter.
func (r *Reader) FindRow(key []byte) (row Row, found bool, err error) {
	root, err := r.loadRoot()
	if err != nil {
		return row, false, err
	}
	buffers, _ := bufferPool.Get().(*readBuffers)
	defer bufferPool.Put(buffers)
	index, err := r.loadIndexBlock(root, root.findEntry(key[r.prefixBytes:]), &buffers.index)
	if err != nil {
		return row, false, err
	}
	block := index.findEntry(key[r.prefixBytes:])
	buffers.frames, err = r.readFrame(buffers.frames, index.getOffset(block), index.getOffset(block+1))
	if err != nil {
		return row, false, err
	}
	rows, err := decompressBlock(buffers.frames, &buffers.rows)
	row, found = findRow(rows, key)
	row.Value = bytes.Clone(row.Value)
	return row, found, err
}

// loadIndexBlock returns the block of an entry of root. It aliases the summary or *buffer.
func (r *Reader) loadIndexBlock(root indexBlock, entry int, buffer *[]byte) (block indexBlock, err error) {
	start, end := root.getOffset(entry), root.getOffset(entry+1)
	if summary := r.summary.Load(); summary != nil {
		return summary.index[start-r.IndexOffset : end-r.IndexOffset], nil
	}
	*buffer, err = r.readFrame(*buffer, start, end)
	return *buffer, err
}
