package chain

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"github.com/nerova-freight/ledger/codec"
)

// The body of a block with a source describes each entry as a prefix, a range
// of the source's data and a suffix, in the encoding of package codec:
//
//	uint   twice the range's length, plus 1 if the other fields are omitted
//	uint   distance from the end of the previous range; 0 if omitted
//	bytes  prefix; the previous entry's if omitted
//	bytes  suffix; the previous entry's if omitted

// storedSource is the source of a full block. The zero value means none.
type storedSource struct {
	compressed []byte
	dataBytes  int
	references []byte
}

func (s storedSource) isWithinLimits() bool {
	return s.dataBytes <= maxBodyBytes && sourceHeaderBytes+len(s.compressed)+len(s.references) <= maxBodyBytes
}

// referenceEncoder builds the body of a block with a source.
type referenceEncoder struct {
	encoded    []byte
	entryCount int
	// rangeEnd, prefix and suffix are those of the previous entry.
	rangeEnd       int
	prefix, suffix []byte
}

func (e *referenceEncoder) addEntry(prefix []byte, rangeStart, rangeLength int, suffix []byte) {
	if e.encoded == nil {
		const typicalBodyBytes = 512
		e.encoded = make([]byte, 0, typicalBodyBytes)
	}
	if rangeStart == e.rangeEnd && bytes.Equal(prefix, e.prefix) && bytes.Equal(suffix, e.suffix) {
		e.encoded = codec.AppendCount(e.encoded, 2*rangeLength+1)
	} else {
		e.encoded = codec.AppendCount(codec.AppendCount(e.encoded, 2*rangeLength), rangeStart-e.rangeEnd)
		e.encoded = codec.AppendBytes(e.encoded, prefix)
		e.prefix = e.encoded[len(e.encoded)-len(prefix):]
		e.encoded = codec.AppendBytes(e.encoded, suffix)
		e.suffix = e.encoded[len(e.encoded)-len(suffix):]
	}
	e.entryCount, e.rangeEnd = e.entryCount+1, rangeStart+rangeLength
}

// addLiterals adds the entries of tail that are not added yet, up to
// entryCount, with no range.
func (e *referenceEncoder) addLiterals(tail *block, entryCount int) {
	for e.entryCount < entryCount {
		e.addEntry(tail.getEntry(tail.start+uint64(e.entryCount)), e.rangeEnd, 0, nil)
	}
}

var scratchPool = sync.Pool{New: func() any { return new([]byte) }}

// decodeSourceHeader reads the first sourceHeaderBytes of payload.
func decodeSourceHeader(payload []byte) (entryBytes, dataBytes, compressedBytes int) {
	return int(byteOrder.Uint32(payload)), int(byteOrder.Uint32(payload[4:])), int(byteOrder.Uint32(payload[8:]))
}

// decodeWithSource sets data and ends from the part of an encoded block that
// follows its spanning nodes.
func (b *block) decodeWithSource(header blockHeader, payload []byte) (err error) {
	if len(payload) < sourceHeaderBytes {
		return errors.New("source header is truncated")
	}
	entryBytes, dataBytes, compressedBytes := decodeSourceHeader(payload)
	if payload = payload[sourceHeaderBytes:]; max(entryBytes, dataBytes) > maxBodyBytes || compressedBytes > len(payload) {
		return errors.New("source header exceeds the format's limits")
	}
	scratch, _ := scratchPool.Get().(*[]byte)
	defer scratchPool.Put(scratch)
	if *scratch, err = CodecZstd.AppendDecompressed((*scratch)[:0], payload[:compressedBytes], dataBytes); err != nil {
		return err
	}
	if *scratch, err = header.codec.AppendDecompressed(*scratch, payload[compressedBytes:], header.bodyBytes); err != nil {
		return err
	}
	return b.resolveReferences((*scratch)[dataBytes:], (*scratch)[:dataBytes], header.entryCount, entryBytes)
}

func (b *block) resolveReferences(references, sourceData []byte, entryCount, entryBytes int) error {
	data := slices.Grow(b.body[:0], entryBytes)
	b.ends = slices.Grow(b.ends[:0], entryCount)
	reader, source := codec.NewReader(references), codec.NewReader(sourceData)
	var prefix, suffix []byte
	for range entryCount {
		field := reader.ReadSize(2*MaxEntryBytes + 1)
		if field%2 == 0 {
			source.ReadFixed(reader.ReadSize(source.Len()))
			prefix, suffix = reader.ReadBytes(), reader.ReadBytes()
		}
		if length := len(prefix) + field/2 + len(suffix); length > min(MaxEntryBytes, entryBytes-len(data)) {
			return errors.New("entries exceed their stated length")
		}
		data = append(append(append(data, prefix...), source.ReadFixed(field/2)...), suffix...)
		b.ends = append(b.ends, len(data))
	}
	if b.body, b.data = data, data; len(data) != entryBytes {
		reader.Fail("entries have %d bytes, expected %d", len(data), entryBytes)
	}
	return errors.Join(reader.Finish(), source.Err())
}
