package keyindex

import (
	"context"
	"encoding/binary"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

// GetColdSource describes the rows to the cold tier. The position of a row is its newest index.
func (x *Index) GetColdSource() cold.Source {
	return cold.Source{
		ID: cold.RecordHistories, StartKey: []byte{Keyspace, 0}, EndKey: []byte{Keyspace + 1},
		GetPosition: getNewestIndex, GetEnd: readGaplessEnd, ConvertRow: trimRow, DeriveRows: x.deriveRows,
	}
}

func getOldestIndex(key []byte) uint64 {
	return ^binary.BigEndian.Uint64(key[len(key)-8:]) & (1<<(8*indexBytes) - 1)
}

func getNewestIndex(key, value []byte) uint64 {
	index := getOldestIndex(key)
	for reader := codec.NewReader(value); reader.Len() > 0 && reader.Err() == nil; {
		index += reader.ReadUint()
	}
	return index
}

// readGaplessEnd returns the first entry from start on that version has not indexed.
func readGaplessEnd(version *lsm.Version, start uint64) (uint64, error) {
	row, err := version.ReadRow([]byte{Keyspace})
	end, gaps := decodeSizeRow(row.Value)
	for _, listed := range gaps {
		if listed.end > start {
			end = min(end, listed.start)
		}
	}
	return end, err
}

// trimRow omits the indexes below start. Nodes end their rows at different indexes, so a row can straddle the end of
// another node's export.
func trimRow(row table.Row, start uint64) table.Row {
	oldest, reader := getOldestIndex(row.Key), codec.NewReader(row.Value)
	if oldest >= start {
		return row
	}
	for oldest < start && reader.Err() == nil {
		oldest += reader.ReadUint()
	}
	key := appendRowKey(nil, write{binary.BigEndian.Uint64(row.Key[1:]), oldest})
	return table.Row{Key: key, Value: reader.ReadRest()}
}

// deriveRows gives each write a row of its own.
func (x *Index) deriveRows(ctx context.Context, start, end uint64, put func(key, value []byte) error) (err error) {
	var writes []write
	var key []byte
	for start < end && err == nil {
		writes = writes[:0]
		start, err = x.readWrites(ctx, start, min(end, start+defaultBatchSize), &writes)
		for position := 0; position < len(writes) && err == nil; position++ {
			key = appendRowKey(key[:0], writes[position])
			err = put(key, []byte{})
		}
	}
	return err
}

// skipExportedEntries lets an index that lags continue at the rows that every node must have.
func (x *Index) skipExportedEntries() {
	if limit := x.archived.GetDurableHead().Boundaries[cold.RecordHistories].PurgeLimit; x.GetSize() < limit {
		x.size.Store(limit)
		x.recent = nil
	}
}

// StoreFlushedWrites stores the indexed writes that are only in memory, where no export sees them.
func (x *Index) StoreFlushedWrites(ctx context.Context) error {
	if err := x.ExtendBy(ctx, 0); err != nil {
		return err
	}
	if err := x.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer x.lock.Release(1)
	return x.storeFlushedWrites(1)
}
