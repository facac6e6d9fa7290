package viewlog

import (
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/internal/view"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// An entry holds tablePartRowCount rows of the participant table, or contracts' rows until they have imagePartBytes.
	tablePartRowCount = 256
	imagePartBytes    = 256 << 10
	// A new image is due once the public log has gained imageIntervalFactor times the size of the last one, and
	// minImageIntervalBytes. So a new member's download does not grow with the ledger's age.
	imageIntervalFactor   = 2
	minImageIntervalBytes = 1 << 20
)

var imageKey = []byte{stateKeyspace, stateKeyTag}

// imageRow describes the latest public image. Its row holds the first three fields.
type imageRow struct {
	index, byteCount uint64
	// laterBytes is the size of the public entries since the image.
	laterBytes uint64
	// storedIndex and storedLaterBytes are the values in the row.
	storedIndex, storedLaterBytes uint64
}

func decodeImageRow(row []byte) (imageRow, error) {
	reader := codec.NewReader(row)
	decoded := imageRow{index: reader.ReadUint(), byteCount: reader.ReadUint(), laterBytes: reader.ReadUint()}
	decoded.storedIndex, decoded.storedLaterBytes = decoded.index, decoded.laterBytes
	return decoded, reader.Finish()
}

func (r *imageRow) store(store *state.Store) {
	if r.index != r.storedIndex || r.laterBytes != r.storedLaterBytes {
		store.Put(imageKey, codec.AppendUint(codec.AppendUint(codec.AppendUint(nil, r.index), r.byteCount), r.laterBytes))
		r.storedIndex, r.storedLaterBytes = r.index, r.laterBytes
	}
}

func (r *imageRow) isOutdated() bool {
	return r.laterBytes > imageIntervalFactor*r.byteCount+minImageIntervalBytes
}

// buildImage returns the entries of a public image that starts at index. No record may be pending.
func (l *Logs) buildImage(end SlotEnd, index uint64) (entries [][]byte, _ error) {
	l.changed = append(l.changed, ledger.PublicLogID) // Its head may be new.
	parts := []*ledger.PublicImage{
		{PublicEdge: view.AppendEdge(nil, l.heads[ledger.PublicLogID].edge), Config: end.Config.Encode()},
	}
	for rows := range slices.Chunk(end.NextTable.ListRows(), tablePartRowCount) {
		parts = append(parts, &ledger.PublicImage{Config: consortium.EncodeConfigAndRows(nil, rows)})
	}
	last := parts[len(parts)-1]
	for _, keys := range l.options.ListPublicRanges() {
		rows := l.store.NewIterator(keys.Start, keys.End)
		for rows.Next() {
			if len(last.Config)+len(last.Rows)+len(rows.Value()) > imagePartBytes {
				last = &ledger.PublicImage{}
				parts = append(parts, last)
			}
			last.Rows = ledger.AppendRow(last.Rows, ledger.Row{Key: rows.Key(), Value: rows.Value(), Exists: true})
		}
		if err := rows.Close(); err != nil {
			return nil, err
		}
	}
	last.IsLast = true
	l.image.index, l.image.byteCount, l.image.laterBytes = index, 0, 0
	for _, part := range parts {
		entry := ledger.AppendEntry(nil, &ledger.Entry{Kind: ledger.KindPublicImage, Time: end.Time, PublicImage: part})
		entries, l.image.byteCount = append(entries, entry), l.image.byteCount+uint64(len(entry))
	}
	return entries, nil
}
