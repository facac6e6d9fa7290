package cold

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

// Table describes one object, which holds:
//
//	row blocks     each a compressed table.Block
//	block index    a compressed table.Block with a lower bound of each row block's keys, and the block's length
//	filter pages   see filter.go; an index that is only scanned has none
//
// The last two are the summary, which a node caches on its disk. Each block and page is a frame of the object.
type Table struct {
	objectID
	firstKey, lastKey         []byte
	rowCount                  int
	indexOffset, filterOffset int64
	filterPageCount           int
}

const filterFrameBytes = filterPageBytes + tagBytes

// getBytes returns the length of the object.
func (t *Table) getBytes() int64 { return t.filterOffset + int64(t.filterPageCount)*filterFrameBytes }

func (t *Table) getSummaryBytes() int64 { return t.getBytes() - t.indexOffset }

func (t *Table) getName() string { return t.formatName(tableSuffix) }

func appendTable(buffer []byte, t *Table) []byte {
	buffer = codec.AppendBytes(codec.AppendBytes(appendObjectID(buffer, t.objectID), t.firstKey), t.lastKey)
	buffer = codec.AppendInt(codec.AppendCount(buffer, t.rowCount), t.indexOffset)
	return codec.AppendCount(codec.AppendInt(buffer, t.filterOffset), t.filterPageCount)
}

func readTable(reader *codec.Reader) *Table {
	return &Table{
		objectID: readObjectID(reader),
		firstKey: bytes.Clone(reader.ReadBytes()), lastKey: bytes.Clone(reader.ReadBytes()),
		rowCount: reader.ReadSize(math.MaxInt32), indexOffset: reader.ReadInt(), filterOffset: reader.ReadInt(),
		filterPageCount: reader.ReadSize(math.MaxInt32),
	}
}

// compressBlock returns the length of block, and its Zstandard bytes.
func compressBlock(block table.Block) []byte {
	return chain.CodecZstd.AppendCompressed(codec.AppendCount(nil, len(block)), block)
}

func decompressBlock(data []byte) (table.Block, error) {
	reader := codec.NewReader(data)
	length := reader.ReadSize(math.MaxInt32)
	return chain.CodecZstd.AppendDecompressed(nil, reader.ReadRest(), length)
}

// blockHandle locates a row block.
type blockHandle struct{ offset, length int64 }

// listBlocks returns the row blocks of t that may have keys in [startKey, endKey). A nil endKey is unbounded.
func (s *Store) listBlocks(ctx context.Context, t *Table, startKey, endKey []byte) ([]blockHandle, error) {
	frame, err := s.readSummaryFrame(ctx, t, t.indexOffset, t.filterOffset-t.indexOffset)
	if err != nil {
		return nil, err
	}
	return decodeBlockIndex(frame, startKey, endKey)
}

func decodeBlockIndex(frame, startKey, endKey []byte) ([]blockHandle, error) {
	index, err := decompressBlock(frame)
	var handles []blockHandle
	var row table.Row
	for offset := int64(0); err == nil && index.TakeRow(&row) && isBefore(row.Key, endKey); {
		if bytes.Compare(row.Key, startKey) <= 0 {
			handles = handles[:0]
		}
		length, _ := binary.Varint(row.Value)
		handles = append(handles, blockHandle{offset, length})
		offset += length
	}
	return handles, err
}

func isBefore(key, endKey []byte) bool { return endKey == nil || bytes.Compare(key, endKey) < 0 }

// checkFilter is false if the filter of t excludes key.
func (s *Store) checkFilter(ctx context.Context, t *Table, key []byte) (bool, error) {
	pageIndex, fraction := splitHash(uint64(table.HashKey(key)), t.filterPageCount)
	page, err := s.readSummaryFrame(ctx, t, t.filterOffset+int64(pageIndex)*filterFrameBytes, filterFrameBytes)
	return err == nil && filterPage(page).mayContain(fraction), err
}
