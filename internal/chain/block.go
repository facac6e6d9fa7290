package chain

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

// A block is the unit of compression, checksumming and caching. Integers are
// little-endian. Its version is that of the segment or mark that holds it.
//
//	4   CRC-32C of all that follows
//	4   length of the whole block
//	8   index of the first entry
//	4   entry count
//	4   length of the uncompressed body
//	1   codec: 0 none, 1 Zstandard, 2 S2
//	1   spanning node count
//	32  each spanning node, lowest level first
//	    body: the uvarint length of each entry, then the entries
//
// A spanning node is a tree node that ends in this block and starts before it.
// Every other node that ends here can be recomputed from the block's entries,
// so any node's hash costs one block read and no leaf hash is stored.
const (
	blockHeaderBytes = 26

	// maxBodyBytes bounds a body: one entry of MaxEntryBytes after an almost
	// full block.
	maxBodyBytes  = MaxEntryBytes + 2*maxBlockBytes
	maxFrameBytes = blockHeaderBytes + maxTreeHeight*hashBytes + maxBodyBytes
)

// Codec is a compression algorithm. Each block names its own, so a chain may mix them.
type Codec byte

// The codecs. journal/chain-format.md compares them.
const (
	codecNone Codec = 0
	// CodecZstd is Zstandard at its fastest level.
	CodecZstd Codec = 1
	// CodecS2 takes a quarter to a half of the CPU of CodecZstd, and stores text less densely.
	CodecS2 Codec = 2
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
}

func (b *block) getEnd() uint64 { return b.start + uint64(len(b.ends)) }

func (b *block) contains(index uint64) bool { return b.start <= index && index < b.getEnd() }

// getWeight is the size that decides where blocks and segments end. It depends
// on the entries only, so every node cuts a chain at the same indexes.
func (b *block) getWeight() int { return len(b.data) + len(b.ends) }

func (b *block) getEntry(index uint64) []byte {
	position, offset := int(index-b.start), 0
	if position > 0 {
		offset = b.ends[position-1]
	}
	return b.data[offset:b.ends[position]:b.ends[position]]
}

// computeHash returns the hash of a node whose last leaf is in the block.
func (b *block) computeHash(node subtree, hasher *leafHasher) (Hash, error) {
	if node.start < b.start {
		position := node.level - bits.TrailingZeros64(b.start) - 1
		if position >= len(b.spanning) {
			return Hash{}, fmt.Errorf("%w: block at index %d has no node of level %d", ErrDamaged, b.start, node.level)
		}
		return b.spanning[position], nil
	}
	var tree frontier
	tree.appendLeaves(hasher.hashLeaves(node.start, node.getEnd(), b.getEntry), hasher, 0, nil)
	return tree.hashes[node.level], nil
}

// replay appends the block's leaves to tree and checks its spanning nodes.
func (b *block) replay(tree *frontier, hasher *leafHasher) error {
	if b.start != tree.size {
		return fmt.Errorf("%w: block starts at index %d, expected %d", ErrDamaged, b.start, tree.size)
	}
	spanning := tree.appendLeaves(hasher.hashLeaves(b.start, b.getEnd(), b.getEntry), hasher, b.start, nil)
	if !slices.Equal(spanning, b.spanning) {
		return fmt.Errorf("%w: the stored hashes of the block at index %d do not match its entries", ErrDamaged, b.start)
	}
	return nil
}

// blockEncoder holds the buffers that encoding reuses. It is not safe for
// concurrent use.
type blockEncoder struct {
	compressor *zstd.Encoder
	body       []byte
}

// appendBlock appends the encoding of source. A body that does
// not shrink is stored uncompressed.
func (e *blockEncoder) appendBlock(destination []byte, source *block, codec Codec) []byte {
	e.body = e.body[:0]
	offset := 0
	for _, end := range source.ends {
		e.body, offset = binary.AppendUvarint(e.body, uint64(end-offset)), end
	}
	e.body = append(e.body, source.data...)

	frameOffset := len(destination)
	destination = byteOrder.AppendUint64(destination, 0) // checksum and length
	destination = byteOrder.AppendUint64(destination, source.start)
	destination = byteOrder.AppendUint32(destination, uint32(len(source.ends)))
	destination = byteOrder.AppendUint32(destination, uint32(len(e.body)))
	destination = append(destination, byte(codec), byte(len(source.spanning)))
	for index := range source.spanning {
		destination = append(destination, source.spanning[index][:]...)
	}
	bodyOffset := len(destination)
	switch codec {
	case CodecZstd:
		if e.compressor == nil {
			e.compressor = newCompressor()
		}
		destination = e.compressor.EncodeAll(e.body, destination)
	case CodecS2:
		destination = slices.Grow(destination, s2.MaxEncodedLen(len(e.body)))
		destination = append(destination, s2.Encode(destination[bodyOffset:], e.body)...)
	case codecNone:
	}
	if codec == codecNone || len(destination)-bodyOffset >= len(e.body) {
		destination = append(destination[:bodyOffset], e.body...)
		destination[frameOffset+blockHeaderBytes-2] = byte(codecNone)
	}

	frame := destination[frameOffset:]
	byteOrder.PutUint32(frame[4:], uint32(len(frame)))
	byteOrder.PutUint32(frame, computeChecksum(frame[4:]))
	return destination
}

func newCompressor() *zstd.Encoder {
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderCRC(false), zstd.WithWindowSize(128<<10), zstd.WithLowerEncoderMem(true),
		zstd.WithAllLitEntropyCompression(true))
	if err != nil {
		panic(fmt.Sprintf("chain: invalid Zstandard encoder options: %v", err))
	}
	return compressor
}

// getDecompressor returns the process's stateless, concurrency-safe decoder.
var getDecompressor = sync.OnceValue(func() *zstd.Decoder {
	decompressor, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(4),
		zstd.WithDecoderMaxMemory(maxBodyBytes), zstd.WithDecodeAllCapLimit(true))
	if err != nil {
		panic(fmt.Sprintf("chain: invalid Zstandard decoder options: %v", err))
	}
	return decompressor
})

// blockHeader is the fixed part of an encoded block.
type blockHeader struct {
	start      uint64
	entryCount int
	bodyBytes  int
	codec      Codec
	nodeCount  int
}

// checkFrame verifies the checksum and limits of exactly one encoded block.
func checkFrame(frame []byte) (blockHeader, error) {
	if len(frame) < blockHeaderBytes || int(byteOrder.Uint32(frame[4:])) != len(frame) ||
		byteOrder.Uint32(frame) != computeChecksum(frame[4:]) {
		return blockHeader{}, fmt.Errorf("%w: block checksum mismatch", ErrDamaged)
	}
	header := blockHeader{
		start:      byteOrder.Uint64(frame[8:]),
		entryCount: int(byteOrder.Uint32(frame[16:])),
		bodyBytes:  int(byteOrder.Uint32(frame[20:])),
		codec:      Codec(frame[24]),
		nodeCount:  int(frame[25]),
	}
	if header.start > MaxSize || header.bodyBytes > maxBodyBytes || header.entryCount > min(header.bodyBytes, maxBlockBytes) ||
		blockHeaderBytes+header.nodeCount*hashBytes > len(frame) {
		return blockHeader{}, fmt.Errorf("%w: block header exceeds the format's limits", ErrDamaged)
	}
	return header, nil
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
	// The decoder copies in 16-byte steps when the output has this much slack.
	const decoderSlackBytes = 16
	body := slices.Grow(b.body[:0], header.bodyBytes+decoderSlackBytes)
	switch header.codec {
	case codecNone:
		body = append(body, frame...)
	case CodecZstd:
		body, err = getDecompressor().DecodeAll(frame, body)
	case CodecS2:
		// Decode would allocate any length that the frame claims.
		if length, _ := s2.DecodedLen(frame); length == header.bodyBytes {
			body, err = s2.Decode(body, frame)
		}
	default:
		return fmt.Errorf("%w: block at index %d has unknown codec %d", ErrDamaged, b.start, header.codec)
	}
	if err != nil {
		return fmt.Errorf("%w: decompress the block at index %d: %w", ErrDamaged, b.start, err)
	}
	if len(body) != header.bodyBytes || !b.splitBody(body, header.entryCount) {
		return fmt.Errorf("%w: block at index %d has a malformed body", ErrDamaged, b.start)
	}
	return nil
}

// splitBody sets data and ends from an uncompressed body.
func (b *block) splitBody(body []byte, entryCount int) bool {
	b.ends = slices.Grow(b.ends[:0], entryCount)
	rest, total := body, 0
	for range entryCount {
		length, width := binary.Uvarint(rest)
		if width <= 0 || length > MaxEntryBytes {
			return false
		}
		rest, total = rest[width:], total+int(length)
		b.ends = append(b.ends, total)
	}
	b.body, b.data = body, rest
	return total == len(rest)
}

func (b *block) clone() block {
	return block{start: b.start, data: slices.Clone(b.data), ends: slices.Clone(b.ends), spanning: slices.Clone(b.spanning)}
}
