package chain

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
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
	// CodecSplitZstd is CodecZstd, but a block is compressed in parts; see split_body.go.
	CodecSplitZstd Codec = 3
)

// decoderSlackBytes of spare output capacity let the Zstandard decoder copy whole vectors.
const decoderSlackBytes = 64

var compressorPool = sync.Pool{New: func() any {
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderCRC(false), zstd.WithWindowSize(128<<10), zstd.WithLowerEncoderMem(true),
		zstd.WithAllLitEntropyCompression(true))
	if err != nil {
		panic(fmt.Sprintf("chain: invalid Zstandard encoder options: %v", err))
	}
	return compressor
}}

var decompressorPool = sync.Pool{New: func() any {
	decompressor, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1),
		zstd.WithDecoderLowmem(false), zstd.WithDecoderMaxMemory(maxBodyBytes), zstd.WithDecodeAllCapLimit(true))
	if err != nil {
		panic(fmt.Sprintf("chain: invalid Zstandard decoder options: %v", err))
	}
	return decompressor
}}

// AppendCompressed appends the compressed form of data to destination.
func (c Codec) AppendCompressed(destination, data []byte) []byte {
	switch c {
	case CodecZstd, CodecSplitZstd:
		compressor, _ := compressorPool.Get().(*zstd.Encoder)
		defer compressorPool.Put(compressor)
		return compressor.EncodeAll(data, destination)
	case CodecS2:
		destination = slices.Grow(destination, s2.MaxEncodedLen(len(data)))
		return destination[:len(destination)+len(s2.Encode(destination[len(destination):], data))]
	default:
		return append(destination, data...)
	}
}

// AppendDecompressed reverses AppendCompressed. It returns an error unless
// compressed holds exactly length bytes. The caller bounds length.
func (c Codec) AppendDecompressed(destination, compressed []byte, length int) ([]byte, error) {
	destination = slices.Grow(destination, length+decoderSlackBytes)
	start := len(destination)
	output := destination[start : start : start+length+decoderSlackBytes]
	var err error
	switch c {
	case codecNone:
		output = append(output, compressed...)
	case CodecZstd, CodecSplitZstd:
		decompressor, _ := decompressorPool.Get().(*zstd.Decoder)
		output, err = decompressor.DecodeAll(compressed, output)
		decompressorPool.Put(decompressor)
	case CodecS2:
		// Decode would allocate any length that the input claims.
		if claimed, _ := s2.DecodedLen(compressed); claimed == length {
			output, err = s2.Decode(output, compressed)
		}
	default:
		err = fmt.Errorf("codec %d is unknown", c)
	}
	if err != nil {
		return nil, err
	}
	if len(output) != length {
		return nil, fmt.Errorf("decompressed length is %d, expected %d", len(output), length)
	}
	if length > 0 && &output[0] != &destination[:start+1][start] {
		return append(destination, output...), nil // The decoder moved its output.
	}
	return destination[:start+length], nil
}
