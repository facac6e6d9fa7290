package wal

import (
	"errors"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/seeds"
)

// failReads makes each read of the file at path return EIO if it starts below endOffset.
func failReads(fs vfs.FS, path string, endOffset int64) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && operation.Path == path && operation.Offset < endOffset {
			return syscall.EIO
		}
		return nil
	}))
}

// createMarkedLog is createRecycledLog with an end marker at the last frame.
func createMarkedLog(t *testing.T) (*vfs.MemFS, *Log, logContents) {
	memory, _, contents := createRecycledLog(t)
	log := openLog(t, memory, testDirectory, testOptions)
	require.NoError(t, errors.Join(log.SyncEndMarker(allFrames), log.Close()))
	return memory, log, contents
}

func TestTemporaryReadErrorLeavesTheLogUnchanged(t *testing.T) {
	unmarked, log, contents := createRecycledLog(t)
	checkReadError := func(image vfs.FS, path string, contents logContents, isSkippable bool) {
		for _, endOffset := range []int64{blockBytes, math.MaxInt64} {
			if image == unmarked { // Each successful Open writes a marker.
				require.NoError(t, image.RemoveAll(image.PathJoin(testDirectory, endMarkerFileName)))
			}
			failing := failReads(image, path, endOffset)
			_, openErr := Open(failing, testDirectory, testOptions)
			salvaged, _, salvageErr := Salvage(failing, testDirectory, testOptions)
			if isSkippable {
				require.NoError(t, salvageErr, path)
				require.NoError(t, salvaged.SetHardState(contents.hardState))
				require.NoError(t, errors.Join(salvaged.Sync(), salvaged.Close()))
				salvageErr = salvaged.GetReadError()
			}
			for _, err := range []error{openErr, salvageErr} {
				require.ErrorIs(t, err, syscall.EIO, path)
				require.NotErrorIs(t, err, ErrDamaged, "the caller would retire the log")
			}
			require.Equal(t, contents, recoverContents(t, image), "after the error has passed")
		}
	}
	for index, live := range log.segments {
		marked, _, _ := createMarkedLog(t)
		checkReadError(marked, log.getSegmentPath(live.fileNumber), contents, index < len(log.segments)-1)
		checkReadError(unmarked, log.getSegmentPath(live.fileNumber), contents, false)
		checkReadError(marked, marked.PathJoin(testDirectory, endMarkerFileName), contents, false)
	}
}

func TestPermanentlyUnreadableSegmentIsRepaired(t *testing.T) {
	memory, log, contents := createMarkedLog(t)
	for _, live := range log.segments[:len(log.segments)-1] {
		image := memory.CrashClone(vfs.CrashCloneCfg{})
		requireRepairedLog(t, failReads(image, log.getSegmentPath(live.fileNumber), math.MaxInt64), contents)
		require.Equal(t, contents, recoverContents(t, image), "after the error has passed")
	}
}

func TestSkippedSegmentStaysLiveAfterItsPredecessorIsTrimmed(t *testing.T) {
	memory, log, contents := createMarkedLog(t)
	failing := failReads(memory, log.getSegmentPath(log.segments[1].fileNumber), math.MaxInt64)
	salvaged, _, err := Salvage(failing, testDirectory, testOptions)
	require.NoError(t, err)
	trimIndex := log.segments[1].start - 1 // Frame n holds entry n.
	require.NoError(t, errors.Join(salvaged.Trim(Snapshot{Index: trimIndex}), salvaged.Sync(), salvaged.Close()))
	require.Equal(t, contents.entries[trimIndex-contents.snapshot.Index:], recoverContents(t, memory).entries)
}

func TestUnreadableFreeSegmentIsNeitherAGapNorRecycled(t *testing.T) {
	memory, log, contents := createMarkedLog(t)
	require.NotEmpty(t, log.writer.freeSegments)
	free := log.writer.freeSegments[0]
	failing := failReads(memory, log.getSegmentPath(free.fileNumber), math.MaxInt64)
	for range 2 {
		salvaged, gaps, err := Salvage(failing, testDirectory, testOptions)
		require.NoError(t, err)
		require.Empty(t, gaps)
		require.Equal(t, contents, readContents(t, salvaged))
		appendAndSync(t, salvaged, 40, 20)
		contents = readContents(t, salvaged)
		require.NoError(t, errors.Join(salvaged.SyncEndMarker(allFrames), salvaged.Close()))
	}
	require.Equal(t, contents, recoverContents(t, memory))
}

func TestSkippedFrameAfterTheEndMarkerNeverReplacesALaterOne(t *testing.T) {
	memory := vfs.NewMem()
	log := openLog(t, memory, testDirectory, testOptions)
	appendAndSync(t, log, 3, 20)
	require.NoError(t, log.SyncEndMarker(allFrames))
	appendAndSync(t, log, 1, int(testOptions.SegmentBytes)) // starts a file
	require.NoError(t, log.Close())
	path := log.getSegmentPath(log.segments[1].fileNumber)

	salvaged, gaps, err := Salvage(failReads(memory, path, math.MaxInt64), testDirectory, testOptions)
	require.NoError(t, err)
	require.Empty(t, gaps)
	appendAndSync(t, salvaged, 2, 20)
	contents := readContents(t, salvaged)
	require.NoError(t, salvaged.Close())
	for range 2 {
		require.Equal(t, contents, recoverContents(t, memory))
	}
}

func TestRandomReadErrorsLoseNoMarkedEntry(t *testing.T) {
	for seed := range seeds.ScaleCount(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		memory, log, expected := createMarkedLog(t)
		for range 20 {
			path := log.getSegmentPath(1 + random.Uint64N(log.writer.lastFileNumber))
			salvaged, _, err := Salvage(failReads(memory, path, math.MaxInt64), testDirectory, testOptions)
			if err != nil {
				require.ErrorIs(t, err, ErrUnreadable, "seed %d", seed)
				continue
			}
			log = salvaged
			require.Equal(t, expected.getLastIndex(), log.GetLastIndex(), "seed %d", seed)
			for range random.IntN(8) {
				entry := createEntry(log.GetLastIndex()+1, random.IntN(3*blockBytes))
				expected.entries = append(expected.entries, entry)
				require.NoError(t, log.Append([]Entry{entry}))
				if count := random.IntN(len(expected.entries)); random.IntN(6) == 0 && count > 0 {
					expected.snapshot, expected.entries = Snapshot{Index: expected.snapshot.Index + uint64(count)},
						expected.entries[count:]
					require.NoError(t, log.Trim(expected.snapshot))
				}
				require.NoError(t, errors.Join(log.Sync(), log.SyncEndMarker(allFrames)))
			}
			require.NoError(t, errors.Join(log.SetHardState(expected.hardState), log.Sync(), log.Close())) // no marker
		}
		require.True(t, expected.isEqual(recoverContents(t, memory)), "seed %d", seed)
	}
}
