package wal

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/seeds"
)

// TestPowerLossDuringSync takes a crash image before every file operation of every Sync, and
// continues from one of the images, so that torn frames accumulate in recycled files.
func TestPowerLossDuringSync(t *testing.T) {
	for seed := range seeds.ScaleCount(10) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			memory := vfs.NewCrashableMem()
			var images []*vfs.MemFS
			captureImage := errorfs.InjectorFunc(func(errorfs.Op) error {
				configuration := vfs.CrashCloneCfg{
					UnsyncedDataPercent: []int{0, 50, 90, 100}[random.IntN(4)],
					RNG:                 random,
				}
				images = append(images, memory.CrashClone(configuration))
				return nil
			})
			log := openLog(t, errorfs.Wrap(memory, captureImage), testDirectory, testOptions)
			var synced logContents
			for step := range 100 {
				changed := applyRandomChange(t, random, log, applyRandomChange(t, random, log, synced))
				images = nil
				require.NoError(t, log.Sync())
				durableImage := memory.CrashClone(vfs.CrashCloneCfg{})
				require.True(t, changed.isEqual(recoverContents(t, durableImage)), "step %d lost a synced frame", step)
				for _, image := range images {
					recovered := recoverContents(t, image.CrashClone(vfs.CrashCloneCfg{}))
					require.True(
						t,
						synced.isEqual(recovered) || changed.isEqual(recovered),
						"step %d is not atomic",
						step,
					)
				}
				synced = changed
				if random.IntN(3) == 0 {
					memory = images[random.IntN(len(images))]
					synced = recoverContents(t, memory.CrashClone(vfs.CrashCloneCfg{}))
					log = openLog(t, errorfs.Wrap(memory, captureImage), testDirectory, testOptions)
				}
			}
		})
	}
}

func recoverContents(t testing.TB, fs vfs.FS) logContents {
	t.Helper()
	log, err := Open(fs, testDirectory, testOptions)
	require.NoError(t, err)
	contents := readContents(t, log)
	require.NoError(t, log.Close())
	return contents
}

// TestFullDiskIsStickyAndRecoverable fails each write operation in turn. The restart keeps unsynced
// writes, as after a process exit, and what it recovers must survive a power loss that follows.
func TestFullDiskIsStickyAndRecoverable(t *testing.T) {
	for failedOperation := range 80 {
		memory := vfs.NewCrashableMem()
		remainingCount := -1
		log := openLog(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				if remainingCount--; remainingCount == -1 {
					return syscall.ENOSPC
				}
			}
			return nil
		})), testDirectory, testOptions)
		remainingCount = failedOperation
		random := rand.New(rand.NewPCG(1, 2))
		var synced, changed logContents
		var err error
		for err == nil {
			synced, changed = changed, applyRandomChange(t, random, log, changed)
			err = log.Sync()
		}
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.ErrorIs(t, log.Sync(), syscall.ENOSPC)
		require.ErrorIs(t, log.Append([]Entry{{Index: changed.getLastIndex() + 1}}), syscall.ENOSPC)
		require.NoError(t, log.Close())

		recovered := recoverContents(t, memory)
		require.True(t, synced.isEqual(recovered) || changed.isEqual(recovered), "operation %d", failedOperation)
		require.True(
			t,
			recovered.isEqual(recoverContents(t, memory.CrashClone(vfs.CrashCloneCfg{}))),
			"operation %d",
			failedOperation,
		)
	}
}

// createRecycledLog returns a closed log with three live segments, of which some were recycled.
func createRecycledLog(t testing.TB) (*vfs.MemFS, *Log, logContents) {
	memory := vfs.NewCrashableMem()
	log := openLog(t, memory, testDirectory, testOptions)
	appendAndSync(t, log, 30, 20)
	require.NoError(t, log.Trim(Snapshot{Index: 28, Term: 1, Data: []byte("members")}))
	require.NoError(t, log.SetHardState([]byte("vote")))
	appendAndSync(t, log, 14, 20)
	contents := readContents(t, log)
	require.NoError(t, log.Close())
	require.Len(t, log.segments, 3)
	return memory, log, contents
}

func flipBit(t testing.TB, memory *vfs.MemFS, path string, offset int64) {
	data, err := memory.UnsafeGetFileDataBuffer(path)
	require.NoError(t, err)
	data[offset] ^= 1 << (offset % 8)
}

// flipBitAndParity damages a frame with one data block beyond repair.
func flipBitAndParity(t testing.TB, memory *vfs.MemFS, path string, offset int64) {
	flipBit(t, memory, path, offset)
	flipBit(t, memory, path, offset+blockBytes)
}

func TestBitFlipsInTwoBlocksAreDamageExceptInLastFrame(t *testing.T) {
	memory, log, contents := createRecycledLog(t)
	for segmentIndex, live := range log.segments {
		for frameOffset := int64(0); frameOffset < live.usedBytes; frameOffset += smallFrameBytes {
			for offset := frameOffset; offset < frameOffset+frameHeaderBytes+recordHeaderBytes+20; offset += 3 {
				image := memory.CrashClone(vfs.CrashCloneCfg{})
				flipBitAndParity(t, image, log.getSegmentPath(live.fileNumber), offset)
				reopened, err := Open(image, testDirectory, testOptions)
				if segmentIndex < len(log.segments)-1 || frameOffset+smallFrameBytes < live.usedBytes {
					require.ErrorIs(t, err, ErrDamaged, "segment %d, offset %d", segmentIndex, offset)
					continue
				}
				require.NoError(t, err)
				require.Equal(t, log.GetSyncCount()-1, reopened.GetSyncCount())
				require.Equal(t, contents.entries[:len(contents.entries)-1], readContents(t, reopened).entries)
			}
		}
	}
}

func TestBitFlipInFreeSegmentIsHarmless(t *testing.T) {
	memory, log, contents := createRecycledLog(t)
	require.NotEmpty(t, log.writer.freeSegments)
	for _, offset := range []int64{5, frameHeaderBytes + 5} {
		image := memory.CrashClone(vfs.CrashCloneCfg{})
		flipBit(t, image, log.getSegmentPath(log.writer.freeSegments[0].fileNumber), offset)
		require.Equal(t, contents, recoverContents(t, image))
		flipBit(t, image, log.getSegmentPath(log.writer.freeSegments[0].fileNumber), offset+blockBytes)
		require.Equal(t, contents, recoverContents(t, image))
	}
}

func TestMissingSegmentIsDamage(t *testing.T) {
	memory, log, _ := createRecycledLog(t)
	for _, live := range log.segments[:len(log.segments)-1] {
		image := memory.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, image.Remove(log.getSegmentPath(live.fileNumber)))
		_, err := Open(image, testDirectory, testOptions)
		require.ErrorIs(t, err, ErrDamaged)
	}
}

func TestReadEntriesDetectsBitFlip(t *testing.T) {
	memory, _, _ := createRecycledLog(t)
	log := openLog(t, memory, testDirectory, testOptions)
	flipBit(t, memory, log.getSegmentPath(log.segments[0].fileNumber), log.locations[0].offset+recordHeaderBytes)
	_, err := log.ReadEntries(log.GetFirstIndex(), log.GetLastIndex(), math.MaxUint64)
	require.ErrorIs(t, err, ErrDamaged)
}

// FuzzOpen overwrites part of a segment. With repairChecksum, the header checksum of that block is
// recomputed, so that arbitrary header fields reach recovery.
func FuzzOpen(f *testing.F) {
	memory, log, contents := createRecycledLog(f)
	f.Add(uint8(0), uint16(0), []byte("NWL"), false)
	f.Add(uint8(2), uint16(3*smallFrameBytes+32), slices.Repeat([]byte{0xff}, 8), true)
	f.Add(uint8(2), uint16(3*smallFrameBytes+24), []byte{0}, true)
	f.Add(uint8(1), uint16(40), slices.Repeat([]byte{0xff}, 8), true)
	f.Fuzz(func(t *testing.T, segmentIndex uint8, offset uint16, patch []byte, repairChecksum bool) {
		image := memory.CrashClone(vfs.CrashCloneCfg{})
		data, err := image.UnsafeGetFileDataBuffer(
			log.getSegmentPath(log.segments[int(segmentIndex)%len(log.segments)].fileNumber),
		)
		require.NoError(t, err)
		start := int(offset) % len(data)
		copy(data[start:], patch)
		if repairChecksum {
			header := data[start&^(blockBytes-1):]
			putChecksum(header[:headerPrefixBytes])
			binary.LittleEndian.PutUint32(header[frameHeaderBytes-checksumBytes:], computeHeaderChecksum(header))
		}
		reopened, err := Open(image, testDirectory, testOptions)
		if err != nil {
			return
		}
		recovered := readContents(t, reopened)
		if !repairChecksum && len(recovered.entries) > 0 {
			require.Equal(t, contents.entries[:len(recovered.entries)], recovered.entries)
		}
		appendAndSync(t, reopened, 1, 10)
	})
}
