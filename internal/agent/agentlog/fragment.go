package agentlog

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consensus/global"
)

// A fragment stands for a part of an encoded Record in the company log, so that private writes can commit between the
// parts of a large one. It is fragmentVersion, the record's length and checksum, the part's offset, and the part.
const (
	fragmentVersion = 2
	// maxFragmentedBytes exceeds the length of any record.
	maxFragmentedBytes = 128 << 20
)

// partialRecordKey is the key of the write in which State keeps the parts of an incomplete record.
var partialRecordKey = writeKey{slot: windowSlot - 1}

// Fragmenter cuts one encoded Record into fragments. The zero value has none left.
type Fragmenter struct {
	record   []byte
	checksum uint64
	offset   int
}

// NewFragmenter returns a Fragmenter that keeps record.
func NewFragmenter(record []byte) Fragmenter {
	return Fragmenter{record: record, checksum: xxhash.Sum64(record)}
}

// HasFragment reports whether a part of the record is left.
func (f *Fragmenter) HasFragment() bool { return f.record != nil }

// TakeFragment returns the next fragment, whose part has at most maxBytes.
func (f *Fragmenter) TakeFragment(maxBytes int) []byte {
	header := codec.AppendUint(codec.AppendCount([]byte{fragmentVersion}, len(f.record)), f.checksum)
	end := min(f.offset+maxBytes, len(f.record))
	fragment := slices.Concat(codec.AppendCount(header, f.offset), f.record[f.offset:end])
	f.offset = end
	if end == len(f.record) {
		*f = Fragmenter{}
	}
	return fragment
}

// AssembleRecord takes an encoded Record or a fragment, and returns the record that it completes, or nil. A record
// that lacks a fragment, or has other data between two, is lost like one whose log entry is.
func (s *State) AssembleRecord(data []byte) (*Record, error) {
	parts := s.writes[partialRecordKey].Value
	delete(s.writes, partialRecordKey)
	reader := codec.NewReader(data)
	if reader.ReadUint8() != fragmentVersion {
		return DecodeRecord(data)
	}
	length, checksum := reader.ReadSize(maxFragmentedBytes), reader.ReadUint()
	offset, part := reader.ReadSize(length), reader.ReadRest()
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("fragment of an agent record: %w", err)
	}
	if offset == 0 {
		parts = make([]byte, 0, length)
	}
	if offset != len(parts) {
		return nil, nil
	}
	parts = append(parts, part...)
	if len(parts) < length {
		s.writes[partialRecordKey] = global.Write{Slot: partialRecordKey.slot, Value: parts}
	} else if xxhash.Sum64(parts) == checksum {
		return DecodeRecord(parts)
	}
	return nil, nil
}
