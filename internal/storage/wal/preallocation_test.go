package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyTheFirstSmallFramesExtendAFile(t *testing.T) {
	memory := vfs.NewMem()
	log := openLog(t, memory, testDirectory, Options{SegmentBytes: 1 << 20, testPreallocationBytes: 8 * smallFrameBytes})
	var allocatedBytes int64
	for count := range 500 {
		appendAndSync(t, log, 1, 10)
		active := log.segments[len(log.segments)-1]
		if active.usedBytes == smallFrameBytes {
			allocatedBytes = active.fileBytes
		}
		require.True(t, count < 8 || active.fileBytes == allocatedBytes, "frame %d", count+1)
		if step := log.PreparePreallocation(); step != nil {
			require.Nil(t, log.PreparePreallocation())
			require.NoError(t, step.Execute())
		}
	}
	require.EqualValues(t, 1<<20, allocatedBytes)
	appendAndSync(t, log, 2, 2<<20)
	require.Nil(t, log.PreparePreallocation(), "large frames are written once")
	contents := readContents(t, log)
	require.NoError(t, log.Close())
	require.True(t, contents.isEqual(recoverContents(t, memory)))
}

func TestSmallerSegmentsEndThePreallocationOfATrimmedLog(t *testing.T) {
	const segmentFrameCount, trimFrameCount = 16, 48
	memory := vfs.NewMem()
	log := openLog(t, memory, testDirectory, Options{testPreallocationBytes: 8 * smallFrameBytes})
	log.SetSizes(segmentFrameCount*smallFrameBytes, 0)
	for count := range 8 * trimFrameCount {
		appendAndSync(t, log, 1, 10)
		if count%trimFrameCount == 0 {
			require.NoError(t, log.Trim(Snapshot{Index: log.GetLastIndex() - 1}))
		}
		if step := log.PreparePreallocation(); step != nil {
			require.Less(t, count, 3*trimFrameCount)
			require.NoError(t, step.Execute())
		}
	}
	contents := readContents(t, log)
	require.NoError(t, log.Close())
	require.True(t, contents.isEqual(recoverContents(t, memory)))
}
