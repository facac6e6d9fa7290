package replica

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/storage/table"
	"github.com/nerova-freight/ledger/ledger"
)

const recordKeyPrefix = string(execution.PrivateKeyPrefix) + records.Name + "\x00"

// The rows of the log lane that move to the cold tier. The position of a record or a request id is the size of the
// private chain at its last write, and that of a refusal is its number. The rows of a custom contract stay local,
// because its Apply can read keys that it has not declared.
var (
	recordSource = cold.Source{
		ID: cold.Records, HasFilter: true, GetPosition: getRecordPosition, ConvertRow: convertTombstone,
		StartKey: []byte(recordKeyPrefix), EndKey: []byte(recordKeyPrefix[:len(recordKeyPrefix)-1] + "\x01"),
	}
	requestIDSource = cold.Source{
		ID: cold.RequestIDs, HasFilter: true, GetPosition: getRequestIDPosition, ConvertRow: convertTombstone,
		StartKey: []byte{tableUndatedRequests}, EndKey: []byte{tableUndatedRequests + 1},
	}
	refusalSource = cold.Source{
		ID: cold.Refusals, HasFilter: true, GetPosition: getRefusalNumber, GetKeyNumber: getRefusedIDTime,
		StartKey: []byte{tableRefusals}, EndKey: []byte{tableRefusals + 1},
	}
)

// findColdSource returns nil for a key whose row is always local.
func findColdSource(key []byte) *cold.Source {
	switch {
	case key[0] == tableUndatedRequests:
		return &requestIDSource
	case key[0] == tableRefusals:
		return &refusalSource
	case bytes.HasPrefix(key, disclosureSource.StartKey):
		return &disclosureSource
	case bytes.HasPrefix(key, viewPageSource.StartKey):
		return &viewPageSource
	case isRecordKey(key):
		return &recordSource
	}
	return nil
}

func isRecordKey(key []byte) bool { return bytes.HasPrefix(key, []byte(recordKeyPrefix)) }

// Once the cold tier is enabled, a deletion leaves a tombstone with its position. That of a record is tombstoneKind and
// the position, where the contract's own rows have their version. That of a request id has the zero RequestState.
const tombstoneKind = 0

func encodeRecordTombstone(position uint64) []byte {
	return codec.AppendUint([]byte{tombstoneKind}, position)
}

func isTombstone(key, value []byte) bool {
	if key[0] == tableUndatedRequests && len(value) > 0 {
		_, width := binary.Uvarint(value)
		return value[width] == 0
	}
	return len(value) > 0 && value[0] == tombstoneKind && isRecordKey(key)
}

func convertTombstone(row table.Row, _ uint64) table.Row {
	row.IsDeleted = isTombstone(row.Key, row.Value)
	return row
}

func getRecordPosition(_, value []byte) uint64 { return records.GetRowIndex(value) }

// getRequestIDPosition gives a position only to an id that never expires and has its outcome.
func getRequestIDPosition(key, value []byte) uint64 {
	reader := codec.NewReader(value)
	switch bucket, phase := reader.ReadUint(), RequestPhase(reader.ReadUint8()); {
	case bucket < lsm.FirstPermanentBucket || phase == PhaseQueued || RequestKey(key[1:]) == lateIDsKey:
		return math.MaxUint64
	case bucket == lsm.NeverExpires:
		return 0 // It was written before the cold tier was enabled.
	default:
		return bucket - lsm.FirstPermanentBucket
	}
}

func getRefusalNumber(_, value []byte) uint64 { return codec.NewReader(value).ReadUint() }

func getRefusedIDTime(key []byte) int64 {
	return RequestKey(codec.NewReader(key[1:]).ReadString()).GetTime()
}

// coldExporter completes the sources for one open storage.
type coldExporter struct {
	storage *storage.Storage
	// decoder is a replica that is not open.
	decoder *Replica
}

// NewColdMaintainer returns the maintainer of opened, the argument of a running UseStorage. It is safe for concurrent
// use.
func (r *Replica) NewColdMaintainer(opened *storage.Storage) *cold.Maintainer {
	exporter := coldExporter{opened, &Replica{options: r.options, id: r.id}}
	recordRows, idRows, refusalRows := recordSource, requestIDSource, refusalSource
	recordRows.GetEnd, idRows.GetEnd = getFlushedPrivateSize, getFlushedPrivateSize
	refusalRows.GetEnd = exporter.getFlushedRefusalCount
	recordRows.DeriveRows = func(ctx context.Context, start, end uint64, put func(key, value []byte) error) error {
		return deriveRecordRows(ctx, opened.Private, start, end, put)
	}
	idRows.DeriveRows = func(ctx context.Context, start, end uint64, put func(key, value []byte) error) error {
		return exporter.deriveJournalRows(ctx, &requestIDSource, start, start, end, put)
	}
	refusalRows.DeriveRows = func(ctx context.Context, start, end uint64, put func(key, value []byte) error) error {
		return exporter.deriveJournalRows(ctx, &refusalSource, 0, start, end, put)
	}
	return &cold.Maintainer{
		Store: opened.Cold, Tree: opened.State.GetTree(),
		Sources: append([]cold.Source{recordRows, opened.RecordIndex.GetColdSource(), idRows, refusalRows},
			exporter.listSharedSources(func() *Skip { return r.published.Load().Skip })...),
	}
}

func getFlushedPrivateSize(version *lsm.Version, _ uint64) (uint64, error) {
	manifest, err := storage.NewManifest(version.Manifest)
	if err != nil {
		return 0, err
	}
	return manifest.Marks[storage.PrivateChain].GetSize(), nil
}

func (e coldExporter) decodeFlush(stored *lsm.Manifest) (*storedMetadata, []*chain.Mark, error) {
	manifest, err := storage.NewManifest(stored)
	if err != nil {
		return nil, nil, err
	}
	flushed, err := e.decoder.decodeMetadata(manifest.Metadata[storage.PrivateChain])
	return flushed, manifest.Marks[:], err
}

func (e coldExporter) getFlushedRefusalCount(version *lsm.Version, _ uint64) (uint64, error) {
	flushed, _, err := e.decodeFlush(version.Manifest)
	if err != nil {
		return 0, err
	}
	return flushed.refusalRowCount, nil
}

// deriveRecordRows takes the outcomes as they are stored, and executes nothing.
func deriveRecordRows(
	ctx context.Context, private *chain.Chain, start, end uint64, put func(key, value []byte) error,
) error {
	var key []byte
	return private.Read(ctx, start, end, func(index uint64, data []byte) error {
		entry, err := ledger.DecodeEntry(data)
		visitErr := records.VisitWrittenRows(&entry, index, func(recordKey, row []byte) {
			if row == nil {
				row = encodeRecordTombstone(index)
			}
			key = append(append(key[:0], recordSource.StartKey...), recordKey...)
			err = cmp.Or(err, put(key, row))
		})
		return cmp.Or(err, visitErr)
	})
}

// deriveJournalRows reads the requestJournal from the private index firstIndex on. An export leaves no row pending.
func (e coldExporter) deriveJournalRows(
	ctx context.Context, source *cold.Source, firstIndex, start, end uint64, put func(key, value []byte) error,
) error {
	flushed, _, err := e.decodeFlush(e.storage.State.GetTree().GetManifest())
	if err != nil {
		return err
	}
	putSelected := func(key, value []byte) error {
		if findColdSource(key) != source {
			return nil
		}
		if position := source.GetPosition(key, value); position < start || position >= end {
			return nil
		}
		return put(key, value)
	}
	private, firstIndex := e.storage.Private, max(firstIndex, flushed.cold.firstJournalIndex)
	return private.Read(ctx, firstIndex, private.GetSize(), func(_ uint64, data []byte) error {
		return visitJournalEntry(data, putSelected)
	})
}
