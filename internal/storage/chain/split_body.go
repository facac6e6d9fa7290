package chain

import (
	"errors"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// With CodecSplitZstd, a block's entries are compressed in parts of about splitPartBytes, so that a point read decodes
// only one. Each part is the body of a block of its own, in the encoding of package codec:
//
//	uint   entry count
//	uint   length of the uncompressed body
//	bytes  the body's Zstandard frame
const splitPartBytes = 16 << 10

// appendSplitBody appends the parts of entries.
func (e *blockEncoder) appendSplitBody(destination []byte, entries *block) []byte {
	data, ends := entries.data, entries.ends
	for offset := 0; len(ends) > 0; {
		restBytes, count := len(data)-offset, len(ends)
		if partCount := (restBytes + splitPartBytes/2) / splitPartBytes; partCount > 1 {
			lastPosition, _ := slices.BinarySearch(ends, offset+restBytes/partCount)
			count = lastPosition + 1
		}
		e.part = appendBody(e.part[:0], data, offset, ends[:count])
		e.compressed = CodecZstd.AppendCompressed(e.compressed[:0], e.part)
		destination = codec.AppendCount(codec.AppendCount(destination, count), len(e.part))
		destination = codec.AppendBytes(destination, e.compressed)
		offset, ends = ends[count-1], ends[count:]
	}
	return destination
}

// visitParts calls visit with a header and the compressed body of each part, until visit fails.
func visitParts(header blockHeader, payload []byte, visit func(part blockHeader, compressed []byte) error) error {
	reader := codec.NewReader(payload)
	for rest := header; rest.entryCount > 0; {
		part := blockHeader{
			start: rest.start, codec: CodecZstd,
			entryCount: reader.ReadSize(rest.entryCount), bodyBytes: reader.ReadSize(rest.bodyBytes),
		}
		compressed := reader.ReadBytes()
		if reader.Err() != nil || part.entryCount == 0 {
			return errors.New("a part is malformed")
		}
		if err := visit(part, compressed); err != nil {
			return err
		}
		rest.start += uint64(part.entryCount)
		rest.entryCount -= part.entryCount
		rest.bodyBytes -= part.bodyBytes
	}
	return reader.Finish()
}

// decodeSplitBody sets data and ends from all parts.
func (b *block) decodeSplitBody(header blockHeader, payload []byte) error {
	scratch, _ := scratchPool.Get().(*[]byte)
	defer scratchPool.Put(scratch)
	decoded := block{body: *scratch}
	b.body, b.ends = slices.Grow(b.body[:0], header.bodyBytes), b.ends[:0]
	err := visitParts(header, payload, func(part blockHeader, compressed []byte) error {
		err := decoded.decodeBody(part, compressed)
		for _, end := range decoded.ends {
			b.ends = append(b.ends, len(b.body)+end)
		}
		b.body = append(b.body, decoded.data...)
		return err
	})
	*scratch, b.data = decoded.body, b.body
	return err
}

// decodeAround replaces the contents of b with the entries of frame that must be decoded to get the one at index.
// b may then lack the spanning nodes.
func (b *block) decodeAround(frame []byte, index uint64) error {
	header, err := checkFrame(frame)
	if err != nil || header.codec != CodecSplitZstd || header.hasSource || len(header.redactedBitmap) > 0 {
		return b.decode(frame)
	}
	b.revision, b.redactedBitmap = header.revision, nil
	err = visitParts(header, header.payload,
		func(part blockHeader, body []byte) error {
			if index < part.start || index-part.start >= uint64(part.entryCount) {
				return nil
			}
			b.start = part.start
			return b.decodeBody(part, body)
		})
	if err != nil {
		return damage.Errorf("decode the block at index %d: %w", header.start, err)
	}
	return nil
}
