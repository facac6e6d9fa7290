package chain

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"
)

// A block is the unit of compression, checksumming and caching. Integers are
// little-endian. Its version is that of the segment or mark that holds it.
//
//	4   CRC-32C of all that follows
//	4   length of the whole block
//	8   index of the first entry
//	4   entry count
//	4   length of the uncompressed body
//	1   codec: 0 none, 1 Zstandard, 2 S2, 3 split Zstandard; plus 128 if the block has a source, or 64 if it is revised
//	1   spanning node count
//	32  each spanning node, lowest level first
//	    only if revised: 4 revision number, 32 its digest, 4 length of the bitmap,
//	    the bitmap, which is empty or has a bit for each entry, lowest bit first.
//	    An entry whose bit is set is redacted: its leaf hash, then its copy
//	    only with a source: 4 length of all entries, 4 length of the source's
//	    data, 4 length of its Zstandard frame, the frame
//	    body: the uvarint length of each entry, then the entries; with a source,
//	    see references.go
//
// A spanning node is a tree node that ends in this block and starts before it.
// Every other node that ends here can be recomputed from the block's entries,
// so any node's hash costs one block read and no leaf hash is stored.
const (
	blockHeaderBytes  = 26
	sourceHeaderBytes = 12
	sourceFlag        = 0x80
	revisedFlag       = 0x40

	// minCompressedReferenceBytes is the length from which the body of a block with a source is compressed.
	minCompressedReferenceBytes = 1 << 10

	// maxBodyBytes bounds a body: one entry of MaxEntryBytes after an almost
	// full block.
	maxBodyBytes  = MaxEntryBytes + 2*maxBlockBytes
	maxFrameBytes = blockHeaderBytes + maxTreeHeight*hashBytes + maxBodyBytes
	// maxRevisedBodyBytes bounds a body with a redacted entry, and thus that entry.
	maxRevisedBodyBytes = MaxEntryBytes
)

var (
	byteOrder     = binary.LittleEndian
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, checksumTable) }

// block is a decoded run of consecutive entries.
type block struct {
	start    uint64
	data     []byte // the entries, concatenated
	ends     []int  // ends[i] is the offset in data after entry start+i
	spanning []Hash
	body     []byte // the buffer that data points into, if decoded

	revision Revision
	// redactedBitmap is immutable, and empty if no entry is redacted.
	redactedBitmap []byte
}

func (b *block) getEnd() uint64 { return b.start + uint64(len(b.ends)) }

func (b *block) contains(index uint64) bool { return b.start <= index && index < b.getEnd() }

// getWeight is the size that decides where blocks and segments end. It does not
// depend on compression, so every node cuts a chain at the same indexes.
func (b *block) getWeight() int { return len(b.data) + len(b.ends) }

func (b *block) getEntry(index uint64) []byte {
	position, offset := int(index-b.start), 0
	if position > 0 {
		offset = b.ends[position-1]
	}
	return b.data[offset:b.ends[position]:b.ends[position]]
}

// computeHash returns the hash of a node whose last leaf is in the block.
func (b *block) computeHash(node subtree, hasher *treeHasher) (Hash, error) {
	if node.start < b.start {
		position := node.level - bits.TrailingZeros64(b.start) - 1
		if position >= len(b.spanning) {
			return Hash{}, fmt.Errorf("%w: block at index %d has no node of level %d", ErrDamaged, b.start, node.level)
		}
		return b.spanning[position], nil
	}
	var tree frontier
	tree.appendLeaves(b.hashLeaves(node.start, node.getEnd(), hasher), hasher, 0, nil)
	return tree.hashes[node.level], nil
}

// replay appends the block's leaves to tree and checks its spanning nodes.
func (b *block) replay(tree *frontier, hasher *treeHasher) error {
	if b.start != tree.size {
		return fmt.Errorf("%w: block starts at index %d, expected %d", ErrDamaged, b.start, tree.size)
	}
	spanning := tree.appendLeaves(b.hashLeaves(b.start, b.getEnd(), hasher), hasher, b.start, nil)
	if !slices.Equal(spanning, b.spanning) {
		return fmt.Errorf("%w: the stored hashes of the block at index %d do not match its entries", ErrDamaged, b.start)
	}
	return nil
}

// blockEncoder holds the buffers that encoding reuses. It is not safe for
// concurrent use.
type blockEncoder struct{ body, part, compressed []byte }

// appendBlock appends the encoding of entries, whose source may be the zero
// value, and must be for a revised block. A body that does not shrink is stored uncompressed.
func (e *blockEncoder) appendBlock(destination []byte, entries *block, source storedSource, codec Codec) []byte {
	body, flags := source.references, byte(sourceFlag)
	if body == nil {
		e.body = appendBody(e.body[:0], entries.data, 0, entries.ends)
		body, flags = e.body, 0
	} else if len(body) < minCompressedReferenceBytes {
		codec = codecNone
	}

	if entries.revision.Number > 0 {
		flags = revisedFlag
	}

	frameOffset := len(destination)
	destination = byteOrder.AppendUint64(destination, 0) // checksum and length
	destination = byteOrder.AppendUint64(destination, entries.start)
	destination = byteOrder.AppendUint32(destination, uint32(len(entries.ends)))
	destination = byteOrder.AppendUint32(destination, uint32(len(body)))
	destination = append(destination, flags|byte(codec), byte(len(entries.spanning)))
	for index := range entries.spanning {
		destination = append(destination, entries.spanning[index][:]...)
	}
	if flags == revisedFlag {
		destination = AppendRevision(destination, entries.revision)
		destination = byteOrder.AppendUint32(destination, uint32(len(entries.redactedBitmap)))
		destination = append(destination, entries.redactedBitmap...)
	}
	if flags == sourceFlag {
		for _, length := range []int{len(entries.data), source.dataBytes, len(source.compressed)} {
			destination = byteOrder.AppendUint32(destination, uint32(length))
		}
		destination = append(destination, source.compressed...)
	}
	bodyOffset := len(destination)
	if codec == CodecSplitZstd && flags != sourceFlag {
		destination = e.appendSplitBody(destination, entries)
	} else {
		destination = codec.AppendCompressed(destination, body)
	}
	if codec != codecNone && len(destination)-bodyOffset >= len(body) {
		destination = append(destination[:bodyOffset], body...)
		destination[frameOffset+blockHeaderBytes-2] = flags | byte(codecNone)
	}

	frame := destination[frameOffset:]
	byteOrder.PutUint32(frame[4:], uint32(len(frame)))
	byteOrder.PutUint32(frame, computeChecksum(frame[4:]))
	return destination
}

// appendBody appends the body of the entries of data that start at offset start and have the given ends.
func appendBody(body, data []byte, start int, ends []int) []byte {
	offset := start
	for _, end := range ends {
		body, offset = binary.AppendUvarint(body, uint64(end-offset)), end
	}
	return append(body, data[start:offset]...)
}

// blockHeader is the fixed part of an encoded block.
type blockHeader struct {
	start      uint64
	entryCount int
	bodyBytes  int
	codec      Codec
	hasSource  bool
	nodeCount  int
	// Only checkFrame sets the rest. The slices point into the frame.
	revision Revision
	// payload follows the spanning nodes and the bitmap.
	redactedBitmap, payload []byte
}

// checkFrame verifies the checksum and limits of exactly one encoded block.
func checkFrame(frame []byte) (blockHeader, error) {
	if len(frame) < blockHeaderBytes || int(byteOrder.Uint32(frame[4:])) != len(frame) ||
		byteOrder.Uint32(frame) != computeChecksum(frame[4:]) {
		return blockHeader{}, fmt.Errorf("%w: block checksum mismatch", ErrDamaged)
	}
	header, isValid := decodeBlockHeader(frame)
	if !isValid || !header.decodeRevisionFields(frame) {
		return blockHeader{}, fmt.Errorf("%w: block header exceeds the format's limits", ErrDamaged)
	}
	return header, nil
}

// decodeRevisionFields sets revision, redactedBitmap and payload, and reports whether they are within the limits.
func (h *blockHeader) decodeRevisionFields(frame []byte) bool {
	if h.payload = frame[blockHeaderBytes+h.nodeCount*hashBytes:]; frame[24]&revisedFlag == 0 {
		return true
	}
	if len(h.payload) < revisionBytes+4 {
		return false
	}
	bitmapBytes, rest := int(byteOrder.Uint32(h.payload[revisionBytes:])), h.payload[revisionBytes+4:]
	if bitmapBytes > len(rest) {
		return false
	}
	h.revision, h.redactedBitmap, h.payload = decodeRevision(h.payload), rest[:bitmapBytes], rest[bitmapBytes:]
	return h.revision.Number > 0 && !h.hasSource
}

// decodeBlockHeader reads the first blockHeaderBytes of frame, and reports whether they are within the format's limits.
func decodeBlockHeader(frame []byte) (blockHeader, bool) {
	header := blockHeader{
		start:      byteOrder.Uint64(frame[8:]),
		entryCount: int(byteOrder.Uint32(frame[16:])),
		bodyBytes:  int(byteOrder.Uint32(frame[20:])),
		codec:      Codec(frame[24] &^ (sourceFlag | revisedFlag)),
		hasSource:  frame[24]&sourceFlag != 0,
		nodeCount:  int(frame[25]),
	}
	return header, header.start <= MaxSize && header.bodyBytes <= maxBodyBytes &&
		header.entryCount <= min(header.bodyBytes, maxBlockBytes) &&
		blockHeaderBytes+header.nodeCount*hashBytes <= int(byteOrder.Uint32(frame[4:]))
}

// decode replaces the contents of b with those of frame, reusing b's buffers.
func (b *block) decode(frame []byte) error {
	header, err := checkFrame(frame)
	if err != nil {
		return err
	}
	b.start, b.spanning, frame = header.start, b.spanning[:0], frame[blockHeaderBytes:]
	for range header.nodeCount {
		b.spanning, frame = append(b.spanning, Hash(frame)), frame[hashBytes:]
	}
	b.revision, b.redactedBitmap = header.revision, append([]byte(nil), header.redactedBitmap...)
	switch {
	case header.hasSource:
		err = b.decodeWithSource(header, header.payload)
	case header.codec == CodecSplitZstd:
		err = b.decodeSplitBody(header, header.payload)
	default:
		err = b.decodeBody(header, header.payload)
	}
	if err == nil {
		err = b.checkRedactedEntries()
	}
	if err != nil {
		return fmt.Errorf("%w: decode the block at index %d: %w", ErrDamaged, b.start, err)
	}
	return nil
}

// decodeBody sets data and ends from the compressed body of a block with no source.
func (b *block) decodeBody(header blockHeader, compressed []byte) error {
	body, err := header.codec.AppendDecompressed(b.body[:0], compressed, header.bodyBytes)
	if err != nil {
		return err
	}
	b.ends = slices.Grow(b.ends[:0], header.entryCount)
	rest, total := body, 0
	for range header.entryCount {
		length, width := binary.Uvarint(rest)
		if width <= 0 || length > MaxEntryBytes {
			return errors.New("an entry length is malformed")
		}
		rest, total = rest[width:], total+int(length)
		b.ends = append(b.ends, total)
	}
	if b.body, b.data = body, rest; total != len(rest) {
		return fmt.Errorf("entries have %d bytes, expected %d", len(rest), total)
	}
	return nil
}

func (b *block) clone() block {
	return block{start: b.start, data: slices.Clone(b.data), ends: slices.Clone(b.ends),
		spanning: slices.Clone(b.spanning)}
}
