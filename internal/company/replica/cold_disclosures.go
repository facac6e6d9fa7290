package replica

import (
	"cmp"
	"context"
	"encoding/binary"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/disclosureindex"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/ledger"
)

// disclosureSource describes the rows of package disclosureindex. Their positions are shared indexes.
var disclosureSource = cold.Source{
	ID: cold.Disclosures, HasFilter: true,
	StartKey: []byte(disclosureindex.RowPrefix), EndKey: []byte{disclosureindex.Keyspace, 1},
	GetPosition:  func(_, value []byte) uint64 { return disclosureindex.GetPosition(value) },
	GetKeyNumber: func(key []byte) int64 { return int64(binary.BigEndian.Uint64(key[1:])) },
}

func (e coldExporter) getDisclosureSource() cold.Source {
	source := disclosureSource
	source.GetEnd, source.DeriveRows = e.getFlushedSharedSize, e.deriveDisclosureRows
	return source
}

// getFlushedSharedSize leaves out the unmarked entries, so that only a rewind of marked ones affects the cold tier.
func (e coldExporter) getFlushedSharedSize(version *lsm.Version, _ uint64) (uint64, error) {
	flushed, marks, err := e.decodeFlush(version.Manifest)
	if err != nil || marks[storage.SharedChain] == nil {
		return 0, err
	}
	return min(marks[storage.SharedChain].GetSize(), flushed.marked.Checkpoint.Size), nil
}

// deriveDisclosureRows omits the entries up to the last skip, for which a reader searches the container's history.
func (e coldExporter) deriveDisclosureRows(
	ctx context.Context, start, end uint64, put func(key, value []byte) error,
) error {
	skippedSize, _ := e.storage.Shared.GetSkipped()
	return e.storage.Shared.Read(ctx, min(max(start, skippedSize), end), end, func(index uint64, data []byte) error {
		entry, err := ledger.DecodeEntry(data)
		if entry.Kind == ledger.KindShared {
			disclosureindex.AddEntry(e.decoder.options.Company, index, &entry,
				func(key, value []byte) { err = cmp.Or(err, put(key, value)) })
		}
		return err
	})
}

// rewindDisclosures empties the cold part of the index if that reaches beyond sharedSize. The replay of the rewind has
// written all remaining rows to the node's own state.
func (c *coldState) rewindDisclosures(sharedSize uint64) {
	if boundary := &c.head.Boundaries[cold.Disclosures]; boundary.End > sharedSize {
		*boundary = cold.Boundary{}
	}
}

// disclosureReader reads the rows of package disclosureindex.
type disclosureReader struct{ query *Query }

// GetDisclosureIndex returns the rows of package disclosureindex.
func (q *Query) GetDisclosureIndex() contract.Reader { return disclosureReader{q} }

// Get reports skipped entries even if a rebuild has indexed them on this node, because the cold rows can lack them.
func (r disclosureReader) Get(key []byte) ([]byte, bool) {
	value, found := r.query.getRow(contract.Shared, key)
	if len(key) > 1 || r.query.getPublication().coldHead.Boundaries[cold.Disclosures].PurgeLimit == 0 {
		return value, found
	}
	skippedSize, _ := r.query.replica.storage.Shared.GetSkipped()
	return codec.AppendUint(nil, max(skippedSize, codec.NewReader(value).ReadUint())), true
}
