package wal

import (
	"encoding/binary"
	"hash/crc32"
)

// File format, version 2. Integers are little-endian and checksums are CRC-32C.
//
// A segment file is a sequence of frames with consecutive numbers, one for each Sync. A frame starts
// at a multiple of blockBytes and is padded with zeros to the next, so a write never touches a block
// that holds synced data. File names carry no order: a trimmed file is recycled by overwriting it
// from offset 0, and its stale frames are recognized by their lower numbers.
//
//	frame header  checksum u32 | magic "NWL" | version u8 | logID u64 | number u64 |
//	              firstLiveNumber u64 | firstIndex u64 | payloadBytes u64 | payloadChecksum u32
//	payload       snapshot record, hard-state record, entry records
//	record        checksum u32 | dataBytes u32 | type u8 | kind u8 | index u64 | term u64 | data
//	data          of a digestEntryRecord: digest u64 | the entry's data
//
// The checksum of a header or record covers the rest of it. payloadChecksum covers the checksums of
// the records, which binds them to this frame. logID is random, so entry data cannot imitate a frame
// header. firstLiveNumber is the first frame of the oldest segment that is still needed. A frame
// discards all earlier entries at and after firstIndex, and its own entries start there. Every frame
// repeats the snapshot and the hard state, so that Salvage can skip any earlier frame. An entry record
// with an index below firstIndex replaces that entry alone.
//
// Version 1 is still read. It has no digestEntryRecord, and repeats the snapshot and the hard state
// only in the first frame of a segment.
const (
	formatMagic   = "NWL"
	formatVersion = 2

	blockBytes        = 4096
	frameHeaderBytes  = 52
	recordHeaderBytes = 26
	checksumBytes     = 4
	digestBytes       = 8
)

type recordType uint8

const (
	entryRecord recordType = iota + 1
	snapshotRecord
	hardStateRecord
	// digestEntryRecord is the stored type of an entryRecord whose digest is not zero.
	digestEntryRecord
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type frameHeader struct {
	version         uint8
	logID           uint64
	number          uint64
	firstLiveNumber uint64
	firstIndex      uint64
	payloadBytes    uint64
	payloadChecksum uint32
}

type record struct {
	recordType recordType
	Entry
}

type frame struct {
	frameHeader
	records []record
}

func getRecordBytes(entry Entry) int64 {
	if entry.Digest != 0 {
		return recordHeaderBytes + digestBytes + int64(len(entry.Data))
	}
	return recordHeaderBytes + int64(len(entry.Data))
}

func roundUpToBlock(byteCount int64) int64 {
	return (byteCount + blockBytes - 1) &^ (blockBytes - 1)
}

// getFrameBytes returns the size of the frame with its header and padding.
func (h *frameHeader) getFrameBytes() int64 {
	return roundUpToBlock(frameHeaderBytes + int64(h.payloadBytes))
}

func (f *frame) addRecord(recordType recordType, entry Entry) {
	f.records = append(f.records, record{recordType, entry})
	f.payloadBytes += uint64(getRecordBytes(entry))
}

// encode writes the frame at the start of buffer and fills the rest of buffer with zeros.
func (f *frame) encode(buffer []byte) {
	var payloadChecksum uint32
	remaining := buffer[frameHeaderBytes:]
	for _, record := range f.records {
		encoded := remaining[:getRecordBytes(record.Entry)]
		binary.LittleEndian.PutUint32(encoded[4:], uint32(len(encoded)-recordHeaderBytes))
		encoded[8], encoded[9] = byte(record.recordType), record.Kind
		binary.LittleEndian.PutUint64(encoded[10:], record.Index)
		binary.LittleEndian.PutUint64(encoded[18:], record.Term)
		if record.Digest != 0 {
			encoded[8] = byte(digestEntryRecord)
			binary.LittleEndian.PutUint64(encoded[recordHeaderBytes:], record.Digest)
		}
		copy(encoded[len(encoded)-len(record.Data):], record.Data)
		putChecksum(encoded)
		payloadChecksum = crc32.Update(payloadChecksum, checksumTable, encoded[:checksumBytes])
		remaining = remaining[len(encoded):]
	}
	clear(remaining)

	copy(buffer[4:], formatMagic)
	buffer[7] = f.version
	binary.LittleEndian.PutUint64(buffer[8:], f.logID)
	binary.LittleEndian.PutUint64(buffer[16:], f.number)
	binary.LittleEndian.PutUint64(buffer[24:], f.firstLiveNumber)
	binary.LittleEndian.PutUint64(buffer[32:], f.firstIndex)
	binary.LittleEndian.PutUint64(buffer[40:], f.payloadBytes)
	binary.LittleEndian.PutUint32(buffer[48:], payloadChecksum)
	putChecksum(buffer[:frameHeaderBytes])
}

func putChecksum(encoded []byte) {
	binary.LittleEndian.PutUint32(encoded, crc32.Checksum(encoded[checksumBytes:], checksumTable))
}

func hasValidChecksum(encoded []byte) bool {
	return binary.LittleEndian.Uint32(encoded) == crc32.Checksum(encoded[checksumBytes:], checksumTable)
}

func decodeFrameHeader(data []byte) (frameHeader, bool) {
	if len(data) < frameHeaderBytes || string(data[4:7]) != formatMagic || !hasValidChecksum(data[:frameHeaderBytes]) {
		return frameHeader{}, false
	}
	return frameHeader{
		version:         data[7],
		logID:           binary.LittleEndian.Uint64(data[8:]),
		number:          binary.LittleEndian.Uint64(data[16:]),
		firstLiveNumber: binary.LittleEndian.Uint64(data[24:]),
		firstIndex:      binary.LittleEndian.Uint64(data[32:]),
		payloadBytes:    binary.LittleEndian.Uint64(data[40:]),
		payloadChecksum: binary.LittleEndian.Uint32(data[48:]),
	}, true
}

// decodeFrame decodes and verifies the frame at the start of data. The records alias data.
func decodeFrame(data []byte) (frame, bool) {
	header, isValid := decodeFrameHeader(data)
	if !isValid || header.payloadBytes > uint64(len(data)-frameHeaderBytes) {
		return frame{}, false
	}
	decoded := frame{frameHeader: header}
	var payloadChecksum uint32
	for payload := data[frameHeaderBytes:][:header.payloadBytes]; len(payload) > 0; {
		record, isValid := decodeRecord(payload)
		if !isValid {
			return frame{}, false
		}
		decoded.records = append(decoded.records, record)
		payloadChecksum = crc32.Update(payloadChecksum, checksumTable, payload[:checksumBytes])
		payload = payload[getRecordBytes(record.Entry):]
	}
	return decoded, payloadChecksum == header.payloadChecksum
}

// decodeRecord decodes and verifies the record at the start of data. The result aliases data.
func decodeRecord(data []byte) (record, bool) {
	if len(data) < recordHeaderBytes {
		return record{}, false
	}
	end := recordHeaderBytes + int64(binary.LittleEndian.Uint32(data[4:]))
	if end > int64(len(data)) || !hasValidChecksum(data[:end]) {
		return record{}, false
	}
	decoded := record{recordType(data[8]), Entry{
		Kind:  data[9],
		Index: binary.LittleEndian.Uint64(data[10:]),
		Term:  binary.LittleEndian.Uint64(data[18:]),
	}}
	start := int64(recordHeaderBytes)
	if decoded.recordType == digestEntryRecord && end >= start+digestBytes {
		decoded.recordType = entryRecord
		decoded.Digest = binary.LittleEndian.Uint64(data[start:])
		if decoded.Digest == 0 {
			return record{}, false
		}
		start += digestBytes
	}
	if end > start {
		decoded.Data = data[start:end:end]
	}
	return decoded, true
}
