package keyindex

import (
	"encoding/binary"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

// ColdSource describes the rows to the cold tier. The position of a row is its newest index.
var ColdSource = cold.Source{
	ID: cold.RecordHistories, StartKey: []byte{Keyspace, 0}, EndKey: []byte{Keyspace + 1},
	GetPosition: getNewestIndex, GetEnd: readStoredSize, ConvertRow: trimRow,
}

func getNewestIndex(row *table.Row) uint64 {
	index := getOldestIndex(row)
	for reader := codec.NewReader(row.Value); reader.Len() > 0 && reader.Err() == nil; {
		index += reader.ReadUint()
	}
	return index
}

// trimRow omits the indexes below start. Nodes end their rows at different indexes, so a row can straddle the end
// of another node's export.
func trimRow(row *table.Row, start uint64) table.Row {
	oldest, reader := getOldestIndex(row), codec.NewReader(row.Value)
	if oldest >= start {
		return *row
	}
	for oldest < start && reader.Err() == nil {
		oldest += reader.ReadUint()
	}
	key := appendRowKey(nil, write{binary.BigEndian.Uint64(row.Key[1:]), oldest})
	return table.Row{Key: key, Value: reader.ReadRest()}
}
