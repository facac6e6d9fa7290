package table

import (
	"bytes"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"
)

// compressionRetryInterval is the number of blocks that are stored plain after one that did not compress.
const compressionRetryInterval = 16

// Writer writes a table, which must stay below 4 GiB.
type Writer struct {
	output io.Writer
	number uint64
	offset int64
	err    error

	firstKey, lastKey []byte
	rows, frame       []byte
	// plainBlockCount is the number of blocks to store before compression is tried again.
	plainBlockCount int
	blocks          []indexEntry
	hashes          hashList
}

// NewWriter returns a writer of the table with the given number.
func NewWriter(output io.Writer, number uint64) *Writer {
	return &Writer{output: output, number: number}
}

// AddRow copies row, whose key must exceed all earlier ones.
func (w *Writer) AddRow(row Row) error {
	sharedBytes := MeasureCommonPrefix(w.lastKey, row.Key, 0)
	w.lastKey = append(w.lastKey[:sharedBytes], row.Key[sharedBytes:]...)
	if len(w.rows) == 0 {
		block := indexEntry{offset: w.offset}
		if w.hashes.count == 0 {
			w.firstKey = bytes.Clone(row.Key)
		} else {
			block.key = bytes.Clone(row.Key[:sharedBytes+1])
		}
		w.blocks, sharedBytes = append(w.blocks, block), 0
	}
	w.rows = appendRow(w.rows, row, sharedBytes)
	w.hashes.addHash(HashKey(row.Key))
	if len(w.rows) >= targetBlockBytes {
		w.writeRowBlock()
	}
	return w.err
}

// GetWrittenBytes returns the length of the completed row blocks.
func (w *Writer) GetWrittenBytes() int64 { return w.offset }

// GetRowCount returns the number of added rows.
func (w *Writer) GetRowCount() int { return w.hashes.count }

func (w *Writer) writeRowBlock() {
	if !w.compressRows() {
		w.frame = append(append(w.frame[:0], blockPlain), w.rows...)
	}
	w.rows = w.rows[:0]
	w.writeFrame()
}

// compressRows sets frame to the compressed block, and reports whether that saves a quarter.
func (w *Writer) compressRows() bool {
	if w.plainBlockCount > 0 {
		w.plainBlockCount--
		return false
	}
	w.frame = slices.Grow(append(w.frame[:0], blockS2), s2.MaxEncodedLen(len(w.rows)))
	w.frame = w.frame[:1+len(s2.Encode(w.frame[1:cap(w.frame)], w.rows))]
	if 4*len(w.frame) > 3*len(w.rows) {
		w.plainBlockCount = compressionRetryInterval
		return false
	}
	return true
}

func (w *Writer) writeFrame() {
	w.frame = appendChecksum(w.frame, w.number, w.offset)
	w.offset += int64(len(w.frame))
	if w.err == nil {
		_, w.err = w.output.Write(w.frame)
	}
}

// Finish writes the index and the filter. The table must have a row.
func (w *Writer) Finish() (Layout, error) {
	if len(w.rows) > 0 {
		w.writeRowBlock()
	}
	layout := Layout{FirstKey: w.firstKey, LastKey: w.lastKey, RowCount: w.hashes.count, IndexOffset: w.offset}
	prefixBytes := MeasureCommonPrefix(w.firstKey, w.lastKey, 0)
	for index := 1; index < len(w.blocks); index++ {
		w.blocks[index].key = w.blocks[index].key[prefixBytes:]
	}
	var root []indexEntry
	for start := 0; start < len(w.blocks); start += indexFanout {
		end, endOffset := min(start+indexFanout, len(w.blocks)), layout.IndexOffset
		if end < len(w.blocks) {
			endOffset = w.blocks[end].offset
		}
		root = append(root, indexEntry{key: w.blocks[start].key, offset: w.offset})
		w.frame = appendIndexBlock(w.frame[:0], w.blocks[start:end], endOffset)
		w.writeFrame()
	}
	layout.RootOffset = w.offset
	w.frame = appendIndexBlock(w.frame[:0], root, w.offset)
	w.writeFrame()
	layout.FilterOffset = w.offset
	for page := range slices.Chunk(w.hashes.takeFilter(), filterPageBytes) {
		w.frame = append(w.frame[:0], page...)
		w.writeFrame()
	}
	return layout, w.err
}
