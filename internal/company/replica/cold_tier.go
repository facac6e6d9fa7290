package replica

import (
	"bytes"
	"encoding/binary"
	"math"
	"sync/atomic"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/keyindex"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

// The rows of the log lane that move to the cold tier. A position is the size of the private chain at the row's last
// write. The rows of a custom contract stay local, because its Apply can read keys that it has not declared.
var (
	recordSource = cold.Source{
		ID: cold.Records, HasFilter: true,
		StartKey:    []byte(string(execution.PrivateKeyPrefix) + records.Name + "\x00"),
		EndKey:      []byte(string(execution.PrivateKeyPrefix) + records.Name + "\x01"),
		GetPosition: getRecordPosition, GetEnd: getFlushedPrivateSize,
		ConvertRow: func(row *table.Row, _ uint64) table.Row {
			return table.Row{Key: row.Key, Value: row.Value, IsDeleted: row.Value[0] == tombstoneKind}
		},
	}
	requestIDSource = cold.Source{
		ID: cold.RequestIDs, HasFilter: true,
		StartKey: []byte{tableUndatedRequests}, EndKey: []byte{tableUndatedRequests + 1},
		GetPosition: getRequestIDPosition, GetEnd: getFlushedPrivateSize,
		ConvertRow: func(row *table.Row, _ uint64) table.Row { return *row },
	}
)

// findColdSource returns nil for a key whose row is always local.
func findColdSource(key []byte) *cold.Source {
	for _, source := range [...]*cold.Source{&recordSource, &requestIDSource} {
		if bytes.HasPrefix(key, source.StartKey) {
			return source
		}
	}
	return nil
}

// tombstoneKind starts the row that a deleted record leaves once the cold tier is enabled. Its position follows, where
// the contract's own rows have their version.
const tombstoneKind = 0

func encodeTombstone(position uint64) []byte {
	return codec.AppendUint([]byte{tombstoneKind}, position)
}

func isTombstone(key, value []byte) bool {
	return len(value) > 0 && value[0] == tombstoneKind && bytes.HasPrefix(key, recordSource.StartKey)
}

func getRecordPosition(row *table.Row) uint64 {
	version, _ := binary.Uvarint(row.Value[1:])
	return version % records.GenerationStride
}

// getRequestIDPosition gives a position only to an id that never expires and has its outcome.
func getRequestIDPosition(row *table.Row) uint64 {
	reader := codec.NewReader(row.Value)
	switch bucket, phase := reader.ReadUint(), RequestPhase(reader.ReadUint8()); {
	case bucket < lsm.FirstPermanentBucket || phase == PhaseQueued:
		return math.MaxUint64
	case bucket == lsm.NeverExpires:
		return 0 // It was written before the cold tier was enabled.
	default:
		return bucket - lsm.FirstPermanentBucket
	}
}

func getFlushedPrivateSize(version *lsm.Version) (uint64, error) {
	manifest, err := storage.NewManifest(version.Manifest)
	if err != nil || manifest.Marks[storage.PrivateChain] == nil {
		return 0, err
	}
	return manifest.Marks[storage.PrivateChain].GetSize(), nil
}

// coldCatalogs holds the catalog after the last applied log entry, and that of the last committed flush.
type coldCatalogs struct{ applied, durable atomic.Pointer[cold.Catalog] }

// EncodeColdEditRecord returns the record that applies edit. Every node must support it.
func EncodeColdEditRecord(edit *cold.Edit) []byte {
	return codec.AppendBytes([]byte{recordColdEdit}, edit.Encode())
}

func (c *coldCatalogs) applyEditRecord(data []byte) error {
	edit, err := cold.DecodeEdit(data)
	if err == nil {
		c.applied.Store(c.applied.Load().ApplyEdit(edit))
	}
	return err
}

// resetCatalogs starts from the catalog of the last flush of opened.
func (c *coldCatalogs) resetCatalogs(flushed *cold.Catalog, opened *storage.Storage) {
	c.applied.Store(flushed)
	c.durable.Store(flushed)
	opened.RecordIndex.NewColdReader = func(purgedEnd uint64) cold.Reader {
		return opened.Cold.NewReader(&c.applied.Load().Indexes[cold.RecordHistories], purgedEnd)
	}
}

// GetColdCatalog returns the catalog after the last applied log entry. It is safe for concurrent use.
func (r *Replica) GetColdCatalog() *cold.Catalog { return r.catalogs.applied.Load() }

// NewColdMaintainer returns the maintainer for one step on opened, the argument of a running UseStorage. It is safe
// for concurrent use.
func (r *Replica) NewColdMaintainer(opened *storage.Storage, exportBytes int64) *cold.Maintainer {
	return &cold.Maintainer{
		Store: opened.Cold, Tree: opened.State.GetTree(), ExportBytes: exportBytes,
		Sources: []cold.Source{recordSource, keyindex.ColdSource, requestIDSource},
		Durable: r.catalogs.durable.Load(), Applied: r.catalogs.applied.Load(),
	}
}
