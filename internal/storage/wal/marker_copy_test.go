package wal

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestEndMarkerOutlastsAnyOneDamagedBlock(t *testing.T) {
	for offset := int64(0); offset < endMarkerBlockCount*blockBytes; offset += blockBytes {
		memory, options := vfs.NewCrashableMem(), testOptions
		log := openLog(t, memory, testDirectory, options)
		var end LogEnd
		for number := uint64(1); number <= 3; number++ {
			appendAndSync(t, log, 1, 10)
			end = LogEnd{Position{Term: 1, Index: number}, 7}
			if number != 2 { // The last marker covers two frames.
				require.NoError(t, log.SyncDescribedEndMarker(EndMarker{Number: number, End: end}))
			}
		}
		require.NoError(t, log.Close())
		flipBitAndParity(t, memory, log.getSegmentPath(1), 2*smallFrameBytes+frameHeaderBytes)
		file, err := memory.OpenReadWrite(memory.PathJoin(testDirectory, endMarkerFileName), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt(make([]byte, blockBytes), offset)
		require.NoError(t, errors.Join(err, file.Close()))
		require.Equal(t, end, openLog(t, memory, testDirectory, options).GetLostTail(), "offset %d", offset)
	}
}
