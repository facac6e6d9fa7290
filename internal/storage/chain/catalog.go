package chain

import (
	"fmt"
	"io"
	"math"

	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// The catalog file lists the sealed segments in fixed-size records, so a lookup
// is a binary search on disk and no memory is spent on old segments. Its
// version is that of the mark, which also says how many records are valid.
//
//	8 start index, 8 end index, 32 root, 4 CRC-32C of the record and its number
//
// The start index of a revised segment has revisedSegmentFlag; see catalog_revisions.go.
const (
	catalogFileName    = "catalog"
	catalogRecordBytes = 8 + 8 + hashBytes + 4
	revisedSegmentFlag = 1 << 63
)

// unreadRevision stands for the revision of a flagged record until Files.attachRevision replaces it.
var unreadRevision = Revision{Number: math.MaxUint32}

func encodeCatalogRecord(segment Segment) []byte {
	record := make([]byte, 0, catalogRecordBytes+4)
	if segment.Revision.Number > 0 {
		segment.Start |= revisedSegmentFlag
	}
	record = byteOrder.AppendUint64(record, segment.Start)
	record = byteOrder.AppendUint64(record, segment.End)
	record = append(record, segment.Root[:]...)
	return byteOrder.AppendUint32(record, computeChecksum(byteOrder.AppendUint64(record, segment.Number)))
}

func writeCatalogRecord(catalog io.WriterAt, segment Segment) error {
	_, err := catalog.WriteAt(encodeCatalogRecord(segment), int64(segment.Number)*catalogRecordBytes)
	return err
}

// readCatalogRecord sets the segment's Number after an error too.
func readCatalogRecord(catalog io.ReaderAt, number uint64) (Segment, error) {
	var record [catalogRecordBytes]byte
	if err := damage.ReadAt(catalog, record[:], int64(number)*catalogRecordBytes); err != nil {
		return Segment{Number: number}, fmt.Errorf("catalog record: %w", err)
	}
	segment := Segment{Number: number, Start: byteOrder.Uint64(record[:]), End: byteOrder.Uint64(record[8:]),
		Root: Hash(record[16:])}
	if segment.Start&revisedSegmentFlag != 0 {
		segment.Start, segment.Revision = segment.Start&^revisedSegmentFlag, unreadRevision
	}
	if string(encodeCatalogRecord(segment)) != string(record[:]) || segment.Start >= segment.End || segment.End > MaxSize {
		return Segment{Number: number}, damage.Errorf("catalog record checksum mismatch")
	}
	return segment, nil
}

// searchCatalog returns the segment that holds index, among the first count, or the one whose
// record it cannot read.
func searchCatalog(catalog io.ReaderAt, count, index uint64) (Segment, error) {
	for low, high := uint64(0), count; low < high; {
		segment, err := readCatalogRecord(catalog, low+(high-low)/2)
		switch {
		case err != nil:
			return segment, err
		case index < segment.Start:
			high = segment.Number
		case index >= segment.End:
			low = segment.Number + 1
		default:
			return segment, nil
		}
	}
	return Segment{}, fmt.Errorf("%w: catalog has no segment for index %d", ErrDamaged, index)
}
