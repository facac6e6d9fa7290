package cold

import (
	"bytes"
	"context"
	"crypto/cipher"
	"encoding/binary"

	"github.com/nerova-freight/ledger/internal/platform/background"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

const (
	// maxTableBytes and maxTableRowCount bound the memory of a writer, which holds a whole table.
	maxTableBytes    = 64 << 20
	maxTableRowCount = 8 << 20
	// maxBlockBytes of rows take about as long to request as one byte, and keep the block index below 0.01 bytes a row.
	maxBlockBytes = 64 << 10
	// minBlockCount is the number of blocks that a small table is divided into.
	minBlockCount = 4
	// minShare of the background budget lets exports and merges keep up with the largest write rate.
	minShare = 0.125
)

// runWriter uploads ascending rows as tables.
type runWriter struct {
	store *Store
	// sequence is that of the first Head that can list the tables.
	sequence   uint64
	tableBytes int
	hasFilter  bool
	tables     []*Table
	job        background.Job

	// current is the unfinished table, or nil. content holds its frames.
	current     *Table
	cipher      cipher.AEAD
	content     []byte
	rows, index table.BlockWriter
	// lowerBound is that of the keys in rows.
	lowerBound []byte
	hashes     []uint64
}

func (w *runWriter) addRow(ctx context.Context, row *table.Row) error {
	if w.current == nil {
		w.startTable(row.Key)
	}
	current := w.current
	if len(w.rows.Block) == 0 {
		w.lowerBound = append(w.lowerBound[:0], row.Key[:table.MeasureCommonPrefix(current.lastKey, row.Key, 0)+1]...)
	}
	w.rows.AddRow(*row)
	current.lastKey = append(current.lastKey[:0], row.Key...)
	current.rowCount++
	if w.hasFilter {
		w.hashes = append(w.hashes, uint64(table.HashKey(row.Key)))
	}
	if len(w.rows.Block) >= min(maxBlockBytes, w.tableBytes/minBlockCount) {
		w.finishBlock()
	}
	if len(w.content) >= w.tableBytes || current.rowCount == maxTableRowCount {
		return w.finishTable(ctx)
	}
	return nil
}

func (w *runWriter) startTable(firstKey []byte) {
	w.current = &Table{objectID: newObjectID(w.sequence), firstKey: bytes.Clone(firstKey)}
	w.cipher = w.store.newCipher(w.current.objectID)
	w.content, w.hashes = w.content[:0], w.hashes[:0]
}

func (w *runWriter) addFrame(plaintext []byte) {
	start := len(w.content)
	w.content = append(append(w.content, plaintext...), make([]byte, tagBytes)...)
	w.cipher.Seal(w.content[:start], getNonce(int64(start)), w.content[start:][:len(plaintext)], nil)
	w.job.Yield(minShare)
}

func (w *runWriter) finishBlock() {
	start := len(w.content)
	w.addFrame(compressBlock(w.rows.TakeBlock()))
	w.index.AddRow(table.Row{Key: w.lowerBound, Value: binary.AppendVarint(nil, int64(len(w.content)-start))})
}

func (w *runWriter) addFilter() {
	w.current.filterPageCount = getFilterPageCount(len(w.hashes))
	pages := make([][]uint64, w.current.filterPageCount)
	for pageIndex := range pages {
		pages[pageIndex] = make([]uint64, 0, len(w.hashes)/len(pages)*9/8)
	}
	for _, hash := range w.hashes {
		pageIndex, fraction := splitHash(hash, len(pages))
		pages[pageIndex] = append(pages[pageIndex], fraction)
	}
	for _, fractions := range pages {
		w.addFrame(encodeFilterPage(fractions))
	}
}

// finishTable uploads the unfinished table, if any.
func (w *runWriter) finishTable(ctx context.Context) error {
	finished := w.current
	if finished == nil {
		return nil
	}
	if len(w.rows.Block) > 0 {
		w.finishBlock()
	}
	finished.indexOffset = int64(len(w.content))
	w.addFrame(compressBlock(w.index.TakeBlock()))
	finished.filterOffset = int64(len(w.content))
	if w.hasFilter {
		w.addFilter()
	}
	w.tables, w.current = append(w.tables, finished), nil
	return w.store.uploadObject(ctx, finished.getName(), w.content)
}
