package wal

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/seeds"
)

func TestAnyOneBlockThatKeepsItsPreviousContentsLosesNothing(t *testing.T) {
	type blockAddress struct {
		fileNumber uint64
		offset     int64
	}
	for seed := range seeds.ScaleCount(4) {
		random, memory := rand.New(rand.NewPCG(seed, 4)), vfs.NewCrashableMem()
		log := openLog(t, memory, testDirectory, testOptions)
		previousBlocks := map[blockAddress][]byte{}
		for range 60 {
			require.NoError(t, log.Trim(Snapshot{Index: max(log.GetLastIndex(), 12) - 12}))
			prepared := prepareEntry(t, log, 1+random.IntN(2)*random.IntN(3*blockBytes))
			plan := prepared.plan
			data, _ := memory.UnsafeGetFileDataBuffer(log.getSegmentPath(plan.fileNumber)) // A new file does not exist.
			for offset := plan.offset; offset < plan.offset+plan.byteCount; offset += blockBytes {
				block := make([]byte, blockBytes)
				copy(block, data[min(offset, int64(len(data))):])
				previousBlocks[blockAddress{plan.fileNumber, offset}] = block
			}
			require.NoError(t, prepared.Execute())
			require.NoError(t, log.SyncEndMarker(allFrames))
		}
		contents := readContents(t, log)
		require.True(t, slices.ContainsFunc(log.segments, func(live segment) bool {
			_, isValid := decodeFrameHeader(previousBlocks[blockAddress{live.fileNumber, 0}])
			return isValid
		}), "no live segment is a recycled file")
		for _, live := range log.segments {
			for offset := int64(0); offset < live.usedBytes; offset += blockBytes {
				image := memory.CrashClone(vfs.CrashCloneCfg{})
				copy(getSegmentData(t, image, log, live)[offset:], previousBlocks[blockAddress{live.fileNumber, offset}])
				repaired, err := Open(cloneWithDamage(image), testDirectory, testOptions)
				require.NoError(t, err, "seed %d, offset %d of file %d", seed, offset, live.fileNumber)
				require.True(t, contents.isEqual(readContents(t, repaired)), "seed %d, offset %d", seed, offset)
			}
		}
	}
}
