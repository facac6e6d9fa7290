package chain

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestBeginFlushWaitsForNoWriteAndItsMarkIgnoresLaterEntries(t *testing.T) {
	options := Options{BlockBytes: 256, SegmentBytes: 4096}
	reference := openChain(t, vfs.NewMem(), nil, options)
	options.WritesInBackground = true
	target := openChain(t, vfs.NewMem(), nil, options)
	for size := uint64(0); size < 3000; size += 37 {
		target.writeMutex.Lock()
		flush := target.BeginFlush()
		appendUntil(target, size+37)
		target.writeMutex.Unlock()
		require.NoError(t, flush.Commit())
		appendUntil(reference, size)
		require.Equal(t, flushChain(t, reference).Encode(), flush.Mark.Encode(), "size %d", size)
	}
}
