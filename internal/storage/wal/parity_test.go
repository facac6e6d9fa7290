package wal

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func getSegmentData(t *testing.T, memory *vfs.MemFS, log *Log, live segment) []byte {
	data, err := memory.UnsafeGetFileDataBuffer(log.getSegmentPath(live.fileNumber))
	require.NoError(t, err)
	return data
}

// cloneWithDamage returns a disk on which the changes through getSegmentData are durable.
func cloneWithDamage(memory *vfs.MemFS) *vfs.MemFS {
	return memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

// blockDamages are the ways in which a disk damages one block. other is another block of the file.
var blockDamages = map[string]func(block, other []byte){
	"bit flip in the first header":  func(block, _ []byte) { block[17] ^= 1 },
	"bit flip in the payload":       func(block, _ []byte) { block[frameHeaderBytes+5] ^= 0x80 },
	"bit flip in the second header": func(block, _ []byte) { block[blockBytes-9] ^= 1 },
	"zeroed sector":                 func(block, _ []byte) { clear(block[:512]) },
	"zeroed block":                  func(block, _ []byte) { clear(block) },
	"erased flash page":             func(block, _ []byte) { copy(block, invertedZeros) },
	"random bytes":                  func(block, _ []byte) { _, _ = rand.NewChaCha8([32]byte{}).Read(block) },
	"misdirected write":             func(block, other []byte) { copy(block, other) },
}

func TestDamageToAnyOneBlockLosesNothing(t *testing.T) {
	memory, contents := loadFixture(t, formatVersion)
	log := openLog(t, memory.CrashClone(vfs.CrashCloneCfg{}), testDirectory, testOptions)
	for name, damageBlock := range blockDamages {
		for _, live := range log.segments {
			for offset := int64(0); offset < live.usedBytes; offset += blockBytes {
				image := memory.CrashClone(vfs.CrashCloneCfg{})
				data := getSegmentData(t, image, log, live)
				damageBlock(data[offset:][:blockBytes], data[(offset+5*blockBytes)%live.usedBytes:])
				image = cloneWithDamage(image)
				repaired, err := Open(image, testDirectory, testOptions)
				require.NoError(t, err, "%s at offset %d of file %d", name, offset, live.fileNumber)
				require.True(t, contents.isEqual(readContents(t, repaired)), "%s at offset %d", name, offset)
				require.Zero(t, repaired.GetUncertainTail())
				require.Zero(t, openLog(t, image.CrashClone(vfs.CrashCloneCfg{}), testDirectory, testOptions).
					GetRepairedBlockCount(), "the repair is not durable")
			}
		}
	}
}

func TestOneBlockOfEveryFrameIsRepairedAtAnyFrameSize(t *testing.T) {
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	log := openLog(t, memory, testDirectory, Options{})
	frameOffsets := []int64{0}
	dataSizes := []int{4 << 20}
	for dataBytes := blockBytes - 300; dataBytes < blockBytes; dataBytes++ {
		dataSizes = append(dataSizes, dataBytes)
	}
	for _, dataBytes := range dataSizes {
		appendAndSync(t, log, 1, dataBytes)
		frameOffsets = append(frameOffsets, log.segments[0].usedBytes)
	}
	contents := readContents(t, log)
	require.NoError(t, log.Close())
	data := getSegmentData(t, memory, log, log.segments[0])
	for i := range dataSizes {
		blocks := slices.Collect(slices.Chunk(data[frameOffsets[i]:frameOffsets[i+1]], blockBytes))
		blockDamages["random bytes"](blocks[random.IntN(len(blocks))], nil)
	}
	require.True(t, contents.isEqual(recoverContents(t, memory)))
}
