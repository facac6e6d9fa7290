package wal

import (
	"encoding/binary"
	"hash/crc32"
)

// File format, version 3. Integers are little-endian and checksums are CRC-32C.
//
// A segment file is a sequence of frames with consecutive numbers, one for each sync. A frame consists of whole blocks
// of blockBytes, so a write never touches a block that holds synced data. File names carry no order: a trimmed file is
// recycled by overwriting it from offset 0, and its stale frames are recognized by their lower numbers.
//
//	frame        data blocks | parity block
//	data blocks  header | payload | zeros | the header again
//	parity       the inverted XOR of the data blocks
//	header       prefixChecksum u32 | magic "NWL" | version u8 | logID u64 | number u64 |
//	             firstLiveNumber u64 | firstIndex u64 | payloadBytes u64 | payloadChecksum u32 |
//	             durableNumber u64 | highest term u64 | highest index u64 | previousChecksum u32 | checksum u32
//	payload      snapshot record, hard-state record, entry records
//	record       checksum u32 | dataBytes u32 | type u8 | kind u8 | index u64 | term u64 | data
//	data         of a digestEntryRecord: digest u64 | the entry's data
//
// The checksum of a record covers the rest of it, and that of a header covers it from the magic on. prefixChecksum ends
// with payloadChecksum in every version, so that any reader can tell a newer version from a torn write.
// payloadChecksum is defined by computePayloadChecksum. logID is random, so entry data cannot imitate a header.
// firstLiveNumber is the first frame of the oldest segment that is still needed. A frame discards all earlier entries
// at and after firstIndex, and its own entries start there. Every frame repeats the snapshot and the hard state, so
// that Salvage can skip any earlier frame. An entry record with an index below firstIndex replaces that entry alone.
//
// Versions 1 and 2 are still read. A frame is a header up to payloadChecksum, a payload and zeros. It was written after
// its predecessor was durable, and payloadChecksum covers the checksums of its records. Version 1 has no
// digestEntryRecord, and repeats the snapshot and the hard state only in the first frame of a segment.
const (
	formatMagic        = "NWL"
	formatVersion      = 3
	firstParityVersion = 3

	blockBytes        = 4096
	headerPrefixBytes = 52
	frameHeaderBytes  = 84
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
	// durableNumber is a frame that was durable, with all earlier ones, before this frame was written.
	durableNumber uint64
	// highest is the last of the frame's entries with the highest term, or zero without entries.
	highest Position
	// previousChecksum is the checksum of the preceding frame. Both are zero before firstParityVersion.
	previousChecksum, checksum uint32
}

type record struct {
	recordType recordType
	Entry
}

type frame struct {
	frameHeader
	records []record
	// encoded is what decodeFrame has read. repairedBlock, unless nil, is the index of a block restored from parity.
	encoded       []byte
	repairedBlock *int64
	isFromCopy    bool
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

func (h *frameHeader) hasParity() bool { return h.version >= firstParityVersion }

func (h *frameHeader) getHeaderBytes() int64 {
	if !h.hasParity() {
		return headerPrefixBytes
	}
	return frameHeaderBytes
}

// getFrameBytes returns the size of the frame in a segment.
func (h *frameHeader) getFrameBytes() int64 {
	if !h.hasParity() {
		return roundUpToBlock(headerPrefixBytes + int64(h.payloadBytes))
	}
	return roundUpToBlock(2*frameHeaderBytes+int64(h.payloadBytes)) + blockBytes
}

func (f *frame) addRecord(recordType recordType, entry Entry) {
	f.records = append(f.records, record{recordType, entry})
	f.payloadBytes += uint64(getRecordBytes(entry))
}

// encode sets the checksums, writes the frame at the start of buffer and fills the rest of buffer with zeros.
func (f *frame) encode(buffer []byte) {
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
		remaining = remaining[len(encoded):]
	}
	f.payloadChecksum = f.computePayloadChecksum(buffer)
	f.encodeHeader(buffer)
	f.addRedundancy(buffer)
}

// encodeHeader sets h.checksum and writes h at the start of buffer.
func (h *frameHeader) encodeHeader(buffer []byte) {
	copy(buffer[4:], formatMagic)
	buffer[7] = h.version
	binary.LittleEndian.PutUint64(buffer[8:], h.logID)
	binary.LittleEndian.PutUint64(buffer[16:], h.number)
	binary.LittleEndian.PutUint64(buffer[24:], h.firstLiveNumber)
	binary.LittleEndian.PutUint64(buffer[32:], h.firstIndex)
	binary.LittleEndian.PutUint64(buffer[40:], h.payloadBytes)
	binary.LittleEndian.PutUint32(buffer[48:], h.payloadChecksum)
	putChecksum(buffer[:headerPrefixBytes])
	binary.LittleEndian.PutUint64(buffer[52:], h.durableNumber)
	binary.LittleEndian.PutUint64(buffer[60:], h.highest.Term)
	binary.LittleEndian.PutUint64(buffer[68:], h.highest.Index)
	binary.LittleEndian.PutUint32(buffer[76:], h.previousChecksum)
	h.checksum = computeHeaderChecksum(buffer)
	binary.LittleEndian.PutUint32(buffer[80:], h.checksum)
}

func computeHeaderChecksum(encoded []byte) uint32 {
	return crc32.Checksum(encoded[checksumBytes:frameHeaderBytes-checksumBytes], checksumTable)
}

func putChecksum(encoded []byte) {
	binary.LittleEndian.PutUint32(encoded, crc32.Checksum(encoded[checksumBytes:], checksumTable))
}

func hasValidChecksum(encoded []byte) bool {
	return binary.LittleEndian.Uint32(encoded) == crc32.Checksum(encoded[checksumBytes:], checksumTable)
}

func decodeFrameHeader(data []byte) (frameHeader, bool) {
	if len(data) < headerPrefixBytes || string(data[4:7]) != formatMagic || !hasValidChecksum(data[:headerPrefixBytes]) {
		return frameHeader{}, false
	}
	header := frameHeader{
		version:         data[7],
		logID:           binary.LittleEndian.Uint64(data[8:]),
		number:          binary.LittleEndian.Uint64(data[16:]),
		firstLiveNumber: binary.LittleEndian.Uint64(data[24:]),
		firstIndex:      binary.LittleEndian.Uint64(data[32:]),
		payloadBytes:    binary.LittleEndian.Uint64(data[40:]),
		payloadChecksum: binary.LittleEndian.Uint32(data[48:]),
	}
	if header.version != formatVersion {
		header.durableNumber = max(header.number, 1) - 1
		return header, true
	}
	if len(data) < frameHeaderBytes {
		return frameHeader{}, false
	}
	header.durableNumber = binary.LittleEndian.Uint64(data[52:])
	header.highest = Position{Term: binary.LittleEndian.Uint64(data[60:]), Index: binary.LittleEndian.Uint64(data[68:])}
	header.previousChecksum = binary.LittleEndian.Uint32(data[76:])
	header.checksum = binary.LittleEndian.Uint32(data[80:])
	return header, header.checksum == computeHeaderChecksum(data)
}

// decodeFrame decodes and verifies the frame at the start of data. The records alias data.
func decodeFrame(data []byte) (frame, bool) {
	header, isValid := decodeFrameHeader(data)
	if !isValid || header.version > formatVersion ||
		header.payloadBytes > uint64(int64(len(data))-header.getHeaderBytes()) {
		return frame{}, false
	}
	decoded := frame{frameHeader: header, encoded: data[:header.getHeaderBytes()+int64(header.payloadBytes)]}
	var payloadChecksum uint32
	for payload := decoded.encoded[header.getHeaderBytes():]; len(payload) > 0; {
		record, isValid := decodeRecord(payload)
		if !isValid {
			return frame{}, false
		}
		decoded.records = append(decoded.records, record)
		payloadChecksum = crc32.Update(payloadChecksum, checksumTable, payload[:checksumBytes])
		payload = payload[getRecordBytes(record.Entry):]
	}
	if header.hasParity() {
		payloadChecksum = header.computePayloadChecksum(data)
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
