// Package cold keeps the old rows of a company's indexes in its archive, as immutable, encrypted tables.
// journal/cold-tier.md explains the design.
//
// Each row has a position, such as the index of the entry that wrote it. One node exports the rows from the last
// export's end on as a run of tables, uploads a catalog of all tables, and commits a Head that names it in the company
// log. Each node then purges the older rows from its own disk at its own pace.
//
// Invariants:
//
//   - The runs of an index together hold its rows as they were at Boundary.End. The chains determine those rows, so any
//     table can be written again, as a revision under a new name.
//   - A node has every row from Boundary.PurgeLimit on, and a row that it has is the newest of its key.
//   - Applying the log needs only the Head. Catalogs and summaries are read on demand, and cached.
package cold

import (
	"encoding/binary"

	"github.com/nerova-freight/ledger/codec"
)

// IndexID names an index that has a cold part. Heads and catalogs store its values.
type IndexID uint8

// The indexes.
const (
	Records IndexID = iota
	RecordHistories
	RequestIDs
	Refusals
	Disclosures
	ViewPages

	// IndexCount can grow without a new format.
	IndexCount = 6
)

// Head is the part of the cold tier that the replicas store. It is immutable. The zero value is that of a company
// without a cold tier, and the next one only enables it.
type Head struct {
	// Sequence counts the committed heads.
	Sequence uint64
	// ExportID is random for each export, and 0 before the first.
	ExportID, PreviousExportID uint64
	// ExportTime is the exporting node's clock at the last export or at the start of the tier, in Unix milliseconds.
	ExportTime int64
	Boundaries [IndexCount]Boundary
	// catalogBytes is 0 before the first export, which has the first catalog.
	catalogID    objectID
	catalogBytes int64
}

// Boundary divides the positions of one index.
type Boundary struct {
	// End is the end of the last export, and PurgeLimit that of the one before. A request that was resolved just
	// before an export therefore stays valid.
	End, PurgeLimit uint64
	// LastKeyNumber is the greatest result of Source.GetKeyNumber among the exported rows. A key with a greater one
	// needs no lookup.
	LastKeyNumber int64
}

// IsEnabled reports whether an export may follow, so that a deletion must leave a row with its position.
func (h *Head) IsEnabled() bool { return h.Sequence > 0 }

// IsCoveredBy reports whether the export with exportID has all rows that a node may have purged under h.
func (h *Head) IsCoveredBy(exportID uint64) bool {
	return exportID == h.ExportID || exportID == h.PreviousExportID
}

// AppendHead appends the fields in order.
func AppendHead(buffer []byte, head *Head) []byte {
	buffer = binary.LittleEndian.AppendUint64(codec.AppendUint(buffer, head.Sequence), head.ExportID)
	buffer = codec.AppendInt(binary.LittleEndian.AppendUint64(buffer, head.PreviousExportID), head.ExportTime)
	buffer = codec.AppendList(buffer, head.Boundaries[:], func(buffer []byte, boundary Boundary) []byte {
		buffer = codec.AppendUint(codec.AppendUint(buffer, boundary.End), boundary.PurgeLimit)
		return codec.AppendInt(buffer, boundary.LastKeyNumber)
	})
	return codec.AppendInt(appendObjectID(buffer, head.catalogID), head.catalogBytes)
}

// ReadHead reverses AppendHead.
func ReadHead(reader *codec.Reader) *Head {
	readID := func() uint64 {
		var encoded [8]byte
		reader.ReadInto(encoded[:])
		return binary.LittleEndian.Uint64(encoded[:])
	}
	head := &Head{Sequence: reader.ReadUint(), ExportID: readID(), PreviousExportID: readID()}
	head.ExportTime = reader.ReadInt()
	copy(head.Boundaries[:], codec.ReadList(reader, IndexCount, func(reader *codec.Reader) Boundary {
		return Boundary{End: reader.ReadUint(), PurgeLimit: reader.ReadUint(), LastKeyNumber: reader.ReadInt()}
	}))
	head.catalogID, head.catalogBytes = readObjectID(reader), reader.ReadInt()
	return head
}
