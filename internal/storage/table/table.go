// Package table implements an immutable file of sorted rows, whose filter and index can be held in memory. A
// lookup then costs no read for an absent key, and one for a present key.
//
//	row blocks     see block.go
//	index blocks   each locates up to indexFanout row blocks; see index.go
//	root block     locates the index blocks
//	filter pages   each holds filterPageBytes of the filter; see filter.go
//
// Each of these is a frame: its bytes, then their CRC-32C, seeded with the table's number and the frame's offset.
// The file has no footer: its owner stores the Layout.
package table

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// Row is a key with its value, or with the fact that it has none.
type Row struct {
	Key, Value []byte
	IsDeleted  bool
}

// Layout describes a table's contents and sections.
type Layout struct {
	FirstKey, LastKey                     []byte
	RowCount                              int
	IndexOffset, RootOffset, FilterOffset int64
}

// Overlaps reports whether the key ranges of two tables overlap.
func (l *Layout) Overlaps(other *Layout) bool {
	return bytes.Compare(l.FirstKey, other.LastKey) <= 0 && bytes.Compare(other.FirstKey, l.LastKey) <= 0
}

// GetSummaryBytes returns the memory that the filter and the index take when they are resident.
func (l *Layout) GetSummaryBytes() int64 {
	return l.FilterOffset - l.IndexOffset + int64(getFilterBytes(l.RowCount))
}

// AppendLayout appends the fields of layout in order.
func AppendLayout(buffer []byte, layout *Layout) []byte {
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, layout.FirstKey), layout.LastKey)
	buffer = codec.AppendInt(codec.AppendCount(buffer, layout.RowCount), layout.IndexOffset)
	return codec.AppendInt(codec.AppendInt(buffer, layout.RootOffset), layout.FilterOffset)
}

// ReadLayout reverses AppendLayout.
func ReadLayout(reader *codec.Reader) Layout {
	return Layout{
		FirstKey: bytes.Clone(reader.ReadBytes()), LastKey: bytes.Clone(reader.ReadBytes()),
		RowCount:    reader.ReadSize(math.MaxInt32),
		IndexOffset: reader.ReadInt(), RootOffset: reader.ReadInt(), FilterOffset: reader.ReadInt(),
	}
}

const checksumBytes = 4

var (
	byteOrder     = binary.LittleEndian
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// computeChecksum depends on number and offset, so that a misdirected write or read is detected.
func computeChecksum(payload []byte, number uint64, offset int64) uint32 {
	return crc32.Update(uint32(number*0x9e3779b1)+uint32(offset), checksumTable, payload)
}

// appendChecksum turns payload into the frame at offset.
func appendChecksum(payload []byte, number uint64, offset int64) []byte {
	return byteOrder.AppendUint32(payload, computeChecksum(payload, number, offset))
}

func getPayload(frame []byte) []byte { return frame[:len(frame)-checksumBytes] }

func checkFrame(frame []byte, number uint64, offset int64) error {
	payload := getPayload(frame)
	if byteOrder.Uint32(frame[len(payload):]) != computeChecksum(payload, number, offset) {
		return damage.Errorf("file %d has a checksum mismatch at offset %d", number, offset)
	}
	return nil
}
