package wal

import (
	"errors"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/durable/tornwrite"
	"github.com/nerova-freight/ledger/test/seeds"
)

func prepareEntry(t *testing.T, log *Log, dataBytes int) *PreparedSync {
	entry := createEntry(log.GetLastIndex()+1, dataBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(entry.Data)
	require.NoError(t, log.Append([]Entry{entry}))
	prepared, err := log.PrepareSync()
	require.NoError(t, err)
	return prepared
}

// createPipelinedLog returns a closed log with an end marker at frame 1, and later frames that were in flight together.
// Frame n holds entry n.
func createPipelinedLog(t *testing.T, dataSizes ...int) (*vfs.MemFS, *Log, []*PreparedSync) {
	memory := vfs.NewCrashableMem()
	log := openLog(t, memory, testDirectory, testOptions)
	appendAndSync(t, log, 1, 10)
	require.NoError(t, log.SyncEndMarker(1))
	var frames []*PreparedSync
	for _, dataBytes := range dataSizes {
		frames = append(frames, prepareEntry(t, log, dataBytes))
	}
	require.NoError(t, errors.Join(log.Sync(), log.Close()))
	return memory, log, frames
}

// Each subset of the blocks is either unwritten or damaged later: the bytes are the same.
func TestEverySubsetOfBlocksInFlight(t *testing.T) {
	memory, log, frames := createPipelinedLog(t, 10, 5000, 10, 9000)
	blockCount := (log.segments[0].usedBytes - smallFrameBytes) / blockBytes
	for lostBlocks := range uint(1) << blockCount {
		image := memory.CrashClone(vfs.CrashCloneCfg{})
		data := getSegmentData(t, image, log, log.segments[0])[smallFrameBytes:]
		for i := range blockCount {
			if lostBlocks>>i&1 == 1 {
				clear(data[i*blockBytes:][:blockBytes])
			}
		}
		expectedIndex, expectedTail, remaining := uint64(1), Position{}, lostBlocks
		for _, prepared := range frames {
			count := prepared.plan.byteCount / blockBytes
			lost, headerBlocks := remaining&(1<<count-1), uint(1|1<<max(count-2, 1))
			remaining >>= count
			if bits.OnesCount(lost) <= 1 && prepared.GetNumber() == expectedIndex+1 {
				expectedIndex++
			} else if lost&headerBlocks != headerBlocks {
				expectedTail = Position{Term: 1, Index: prepared.GetNumber()}
			}
		}
		recovered, gaps, err := Salvage(cloneWithDamage(image), testDirectory, testOptions)
		require.NoError(t, err)
		require.Empty(t, gaps)
		opened, err := Open(image, testDirectory, testOptions)
		require.NoError(t, err)
		for _, result := range []*Log{opened, recovered} {
			require.Equal(t, expectedIndex, result.GetLastIndex(), "lost blocks %b", lostBlocks)
			require.Equal(t, expectedTail, result.GetUncertainTail(), "lost blocks %b", lostBlocks)
		}
	}
}

func TestDamageBeforeTheEndMarkerIsNoTail(t *testing.T) {
	memory, log, _ := createPipelinedLog(t, 10, 10, 10)
	recoverContents(t, memory) // writes the marker
	flipBitAndParity(t, memory, log.getSegmentPath(1), smallFrameBytes+frameHeaderBytes)
	_, err := Open(memory, testDirectory, testOptions)
	require.ErrorIs(t, err, ErrDamaged)
	_, gaps, err := Salvage(memory, testDirectory, testOptions)
	require.NoError(t, err)
	require.Equal(t, []Gap{{EndIndex: 3}}, gaps)
}

func TestUncertainTailSurvivesEachCrashUntilItsResolutionIsDurable(t *testing.T) {
	memory, log, _ := createPipelinedLog(t, 10, 10)
	flipBitAndParity(t, memory, log.getSegmentPath(1), smallFrameBytes+frameHeaderBytes)
	random := rand.New(rand.NewPCG(1, 1))
	memory = cloneWithDamage(memory)
	isResolving := false
	checkCrashImages := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		for i := 0; i < 20 && !isResolving && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite; i++ {
			image := memory.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, tornwrite.RandomBlocks.ApplyPartially(image, memory, testDirectory, random))
			require.Equal(t, Position{Term: 1, Index: 3}, openLog(t, image, testDirectory, testOptions).GetUncertainTail())
		}
		return nil
	})
	log = openLog(t, errorfs.Wrap(memory, checkCrashImages), testDirectory, testOptions)
	appendAndSync(t, log, 1, 9000)
	log.ResolveUncertainTail()
	require.NoError(t, errors.Join(log.SyncEndMarker(allFrames), log.Sync()))
	isResolving = true
	require.NoError(t, errors.Join(log.SyncEndMarker(allFrames), log.Close()))
	require.Zero(t, openLog(t, memory, testDirectory, testOptions).GetUncertainTail())
}

func TestUncertainTailsOfSeveralTermsAreMerged(t *testing.T) {
	memory, log, _ := createPipelinedLog(t, 10, 10)
	for term := uint64(2); term <= 3; term++ {
		flipBitAndParity(t, memory, log.getSegmentPath(1), smallFrameBytes+frameHeaderBytes)
		log = openLog(t, memory, testDirectory, testOptions)
		require.NoError(t, log.SyncEndMarker(allFrames))
		require.NoError(t, errors.Join(log.Append([]Entry{{Index: 2, Term: term}}), log.Sync(), log.Close()))
	}
	require.Equal(t, Position{Term: 2, Index: 3}, log.GetUncertainTail())
}

func TestRewrittenFrameDoesNotReviveItsStaleSuccessor(t *testing.T) {
	memory, log, _ := createPipelinedLog(t, 10, 10)
	stale := slices.Clone(getSegmentData(t, memory, log, log.segments[0])[2*smallFrameBytes:])
	flipBitAndParity(t, memory, log.getSegmentPath(1), smallFrameBytes+frameHeaderBytes)
	log = openLog(t, memory, testDirectory, testOptions)
	appendAndSync(t, log, 1, 11)
	require.NoError(t, log.Close())
	copy(getSegmentData(t, memory, log, log.segments[0])[2*smallFrameBytes:], stale) // The disk has lost the erasure.
	require.Equal(t, []Entry{createEntry(1, 10), createEntry(2, 11)}, recoverContents(t, memory).entries)
}

// Each round continues from the last crash image, so that tails accumulate in recycled files.
func TestPowerLossWithSeveralFramesInFlight(t *testing.T) {
	for seed := range seeds.ScaleCount(20) {
		random, memory := rand.New(rand.NewPCG(seed, 3)), vfs.NewCrashableMem()
		options := testOptions
		options.testPreallocationBytes = int64(seed/10) * 4 * blockBytes
		log := openLog(t, memory, testDirectory, options)
		for round := range 150 {
			states, syncCount := []logContents{readContents(t, log)}, log.GetSyncCount()
			var frames []*PreparedSync
			for i := range 1 + random.IntN(4) {
				states = append(states, applyRandomChange(t, random, log, states[i]))
				prepared, err := log.PrepareSync()
				require.NoError(t, err)
				frames = append(frames, prepared)
			}
			order := random.Perm(len(frames))
			for _, i := range order[:random.IntN(len(order)+1)] {
				require.NoError(t, frames[i].Execute())
				require.True(t, states[len(frames)].isEqual(readContents(t, log)), "seed %d, round %d", seed, round)
			}
			torn, durableCount := memory.CrashClone(vfs.CrashCloneCfg{}), log.GetSyncCount()
			if random.IntN(4) == 0 {
				require.NoError(t, log.SyncEndMarker(allFrames))
			}
			require.NoError(t, log.Sync())
			if step := log.PreparePreallocation(); step != nil {
				require.NoError(t, step.Execute())
			}
			if random.IntN(2) == 0 {
				require.NoError(t, tornwrite.RandomBlocks.ApplyPartially(torn, memory, testDirectory, random))
				memory, log = torn, openLog(t, torn, testDirectory, options)
				require.GreaterOrEqual(t, log.GetSyncCount(), durableCount, "seed %d, round %d", seed, round)
				require.True(t, states[log.GetSyncCount()-syncCount].isEqual(readContents(t, log)),
					"seed %d, round %d", seed, round)
			}
		}
	}
}

func TestConcurrentFramesOnARealDisk(t *testing.T) {
	directory, options := t.TempDir(), Options{SegmentBytes: 1 << 20}
	log := openLog(t, vfs.Default, directory, options)
	for range 80 {
		var group sync.WaitGroup
		for range 4 {
			prepared := prepareEntry(t, log, 100)
			group.Go(func() { assert.NoError(t, prepared.Execute()) })
		}
		if step := log.PreparePreallocation(); step != nil {
			group.Go(func() { assert.NoError(t, step.Execute()) })
		}
		require.NoError(t, log.SyncEndMarker(allFrames))
		group.Wait()
	}
	require.NoError(t, log.Close())
	log = openLog(t, vfs.Default, directory, options)
	require.Len(t, readContents(t, log).entries, 320)
	require.Zero(t, log.GetRepairedBlockCount())
}
