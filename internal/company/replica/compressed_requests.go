package replica

import (
	"slices"

	"github.com/nerova-freight/ledger/codec"
)

// A compressed record goes from a follower to the leader, which copies its parts into a log entry. It is
// recordCompressed, the size of the original records, a count of frames, the length and the encoding of those
// frames, and private records without their transaction lists.
const (
	recordCompressed byte = 0x7f
	// minFollowerFrameBytes is the least that a follower compresses. The leader merges smaller requests into
	// larger frames, which take less space for good.
	minFollowerFrameBytes = 16 << 10
)

// CompressRequests returns one record that stands for records from EncodeRequest, all of one kind, in a call of
// EncodeLogEntry. It returns nil if they are not worth compressing.
func CompressRequests(records [][]byte) []byte {
	byteCount := countBytes(records)
	if byteCount < minFollowerFrameBytes || IsSharedRecord(records[0]) || IsUnresolvedRecord(records[0]) {
		return nil
	}
	encoder, _ := logEntryEncoderPool.Get().(*logEntryEncoder)
	defer logEntryEncoderPool.Put(encoder)
	if !encoder.splitRecords(records) || len(encoder.transactions) < minFollowerFrameBytes {
		return nil
	}
	encoder.finishFrames()
	header := codec.AppendCount(codec.AppendCount([]byte{recordCompressed}, byteCount), encoder.frameCount)
	return slices.Concat(codec.AppendCount(header, len(encoder.frames)), encoder.frames, encoder.records)
}

func isCompressedRecord(record []byte) bool { return len(record) > 0 && record[0] == recordCompressed }

// GetUncompressedBytes returns the size that a record, or a concatenation of them, had before CompressRequests.
func GetUncompressedBytes(record []byte) int {
	if isCompressedRecord(record) {
		return max(len(record), codec.NewReader(record[1:]).ReadSize(maxRecordsBytes))
	}
	return len(record)
}

// addCompressedRequests drops a malformed record, as if it were lost.
func (e *logEntryEncoder) addCompressedRequests(record []byte) {
	reader := codec.NewReader(record[1:])
	reader.ReadSize(maxRecordsBytes)
	frameCount, frames := reader.ReadCount(len(record)), reader.ReadBytes()
	if records := reader.ReadRest(); reader.Err() == nil {
		e.finishFrames()
		e.frames, e.records = append(e.frames, frames...), append(e.records, records...)
		e.frameCount += frameCount
	}
}
