package replica

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

func TestFramesKeepNoOutgrownBuffer(t *testing.T) {
	const frameCount, frameBytes = 20, 1000
	data := codec.AppendUint([]byte{logEntryVersion, 0, 0, 0, 1, 1}, frameCount)
	for index := range byte(frameCount) {
		compressed := chain.CodecZstd.AppendCompressed(nil, bytes.Repeat([]byte{index}, frameBytes))
		data = codec.AppendBytes(codec.AppendUint(data, frameBytes), compressed)
	}
	var entry logEntry
	require.NoError(t, entry.decode(codec.AppendUint(data, 0)))
	require.Len(t, entry.frames, frameCount)
	for index, frame := range entry.frames {
		require.Equal(t, bytes.Repeat([]byte{byte(index)}, frameBytes), frame.Data)
		require.Same(t, &entry.transactions[index*frameBytes], &frame.Data[0])
	}
}
