package join

import (
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/nerova-freight/ledger/contract/commitment"
)

var getChunkEncoder = sync.OnceValue(func() *zstd.Encoder {
	// It fails only for invalid options.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(commitment.SnapshotChunkBytes))
	return encoder
})

// getChunkDecoder returns a decoder that refuses more than one chunk of output.
var getChunkDecoder = sync.OnceValue(func() *zstd.Decoder {
	// It fails only for invalid options.
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(commitment.SnapshotChunkBytes))
	return decoder
})
