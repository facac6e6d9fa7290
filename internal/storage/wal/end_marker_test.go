package wal

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// SyncEndMarker writes a marker without a description for syncCount, or GetSyncCount if that is lower, as 0.4.0 does.
func (l *Log) SyncEndMarker(syncCount uint64) error {
	return l.runWrite(func() error { return l.writeEndMarker(min(syncCount, l.GetSyncCount()), markerPayload{}) })
}

func readSyncCounts(t *testing.T, fs vfs.FS) (syncCount, endMarker uint64) {
	log, err := Open(fs, testDirectory, testOptions)
	require.NoError(t, err)
	require.NoError(t, log.Close())
	return log.GetSyncCount(), log.GetEndMarker()
}

func TestPowerLossNeverLeavesTheEndMarkerAhead(t *testing.T) {
	random, memory := rand.New(rand.NewPCG(1, 1)), vfs.NewCrashableMem()
	checkCrashImage := errorfs.InjectorFunc(func(errorfs.Op) error {
		syncCount, endMarker := readSyncCounts(t, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		require.LessOrEqual(t, endMarker, syncCount)
		return nil
	})
	log := openLog(t, errorfs.Wrap(memory, checkCrashImage), testDirectory, testOptions)
	var contents logContents
	for range 100 {
		contents = applyRandomChange(t, random, log, contents)
		require.NoError(t, log.Sync())
		require.NoError(t, log.SyncEndMarker(allFrames))
		_, endMarker := readSyncCounts(t, memory.CrashClone(vfs.CrashCloneCfg{}))
		require.Equal(t, log.GetSyncCount(), endMarker)
	}
}

func TestEndMarkerRevealsTheLossOfTheLastSegment(t *testing.T) {
	memory, options := vfs.NewMem(), Options{SegmentBytes: blockBytes}
	log := openLog(t, memory, testDirectory, options)
	for index := range uint64(2) {
		require.NoError(t, log.Append([]Entry{{Index: index + 1}}))
		require.NoError(t, log.Sync())
	}
	require.NoError(t, log.SyncEndMarker(allFrames))
	require.NoError(t, log.Close())
	require.NoError(t, memory.Remove(log.getSegmentPath(2)))
	syncCount, endMarker := readSyncCounts(t, memory)
	require.Equal(t, []uint64{1, 2}, []uint64{syncCount, endMarker})

	// The marker does not apply to the new log that starts when no segment is left.
	require.NoError(t, memory.Remove(log.getSegmentPath(1)))
	_, endMarker = readSyncCounts(t, memory)
	require.Zero(t, endMarker)
}
