package wal

import (
	"errors"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSalvageSkipsAnyFrameButTheLast(t *testing.T) {
	memory, log, contents := createRecycledLog(t)
	for _, live := range log.segments {
		for frameIndex := range live.usedBytes / smallFrameBytes {
			number := live.start + uint64(frameIndex) // Frame n holds entry n.
			for _, offset := range []int64{20, frameHeaderBytes + 12} {
				if number == log.GetSyncCount() {
					continue
				}
				image := memory.CrashClone(vfs.CrashCloneCfg{})
				flipBitAndParity(t, image, log.getSegmentPath(live.fileNumber), frameIndex*smallFrameBytes+offset)
				salvaged, gaps, err := Salvage(image, testDirectory, testOptions)
				require.NoError(t, err, "frame %d", number)
				require.NotEmpty(t, gaps)
				require.Equal(t, number+1, gaps[0].EndIndex)
				if number >= salvaged.GetFirstIndex() {
					_, err = salvaged.ReadEntries(salvaged.GetFirstIndex(), number+1, math.MaxUint64)
					require.ErrorIs(t, err, DamagedEntryError{number})
					require.NoError(t, salvaged.ReplaceEntry(contents.entries[number-salvaged.GetFirstIndex()]))
				}
				require.Equal(t, contents, readContents(t, salvaged))

				appendAndSync(t, salvaged, 1, 10)
				require.NoError(t, salvaged.Close())
				salvaged, _, err = Salvage(image, testDirectory, testOptions)
				require.NoError(t, err)
				require.Equal(t, contents.getLastIndex()+1, salvaged.GetLastIndex())
			}
		}
	}
}

// requireRepairedLog salvages the log, replaces the entries of its gaps, and requires contents, also after a restart.
func requireRepairedLog(t *testing.T, fs vfs.FS, contents logContents) {
	salvaged, gaps, err := Salvage(fs, testDirectory, testOptions)
	require.NoError(t, err)
	require.NotEmpty(t, gaps)
	for _, entry := range contents.entries {
		if entry.Index < gaps[len(gaps)-1].EndIndex {
			require.NoError(t, salvaged.ReplaceEntry(entry))
		}
	}
	require.Equal(t, contents, readContents(t, salvaged))
	require.NoError(t, errors.Join(salvaged.Sync(), salvaged.Close()))
	salvaged, _, err = Salvage(fs, testDirectory, testOptions)
	require.NoError(t, err)
	require.Equal(t, contents, readContents(t, salvaged))
	require.NoError(t, salvaged.Close())
}

func TestSalvageSkipsAnySegmentButTheLast(t *testing.T) {
	memory, log, contents := createRecycledLog(t)
	for _, live := range log.segments[:len(log.segments)-1] {
		image := memory.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, image.Remove(log.getSegmentPath(live.fileNumber)))
		requireRepairedLog(t, image, contents)
	}
}

func TestOldestSegmentIsReplayedOnceItsFirstFramesAreBack(t *testing.T) {
	memory, log, contents := createRecycledLog(t)
	path := log.getSegmentPath(log.segments[0].fileNumber)
	for _, damageFile := range []func(fs vfs.FS){
		func(fs vfs.FS) { require.NoError(t, fs.Remove(path)) },
		func(fs vfs.FS) {
			file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt(make([]byte, 2*smallFrameBytes), 0)
			require.NoError(t, errors.Join(err, file.Close()))
		},
	} {
		image := memory.CrashClone(vfs.CrashCloneCfg{})
		damageFile(image)
		for range 2 {
			salvaged, _, err := Salvage(image, testDirectory, testOptions)
			require.NoError(t, err)
			require.NoError(t, salvaged.SetHardState(contents.hardState))
			require.NoError(t, errors.Join(salvaged.Sync(), salvaged.Close()))
		}
		require.NoError(t, vfs.CopyAcrossFS(memory, path, image, path))
		require.Equal(t, contents, recoverContents(t, image))
	}
}

func TestSyncedReplacementLastsUntilItsEntryIsOverwrittenOrTrimmed(t *testing.T) {
	memory := vfs.NewCrashableMem()
	log := openLog(t, memory, testDirectory, testOptions)
	require.NoError(t, log.Append([]Entry{createEntry(1, 10), createEntry(2, 10), createEntry(3, 10)}))
	requireRecoveredContents := func() {
		t.Helper()
		require.NoError(t, log.Sync())
		require.True(t, readContents(t, log).isEqual(recoverContents(t, memory.CrashClone(vfs.CrashCloneCfg{}))))
	}
	requireRecoveredContents()
	for _, index := range []uint64{1, 3} {
		require.NoError(t, log.ReplaceEntry(Entry{Index: index, Term: 7, Digest: index - 1, Data: []byte("x")}))
	}
	requireRecoveredContents()

	require.NoError(t, log.Append([]Entry{createEntry(3, 20)}))
	requireRecoveredContents()
	require.NoError(t, log.Trim(Snapshot{Index: 1}))
	requireRecoveredContents()
}
