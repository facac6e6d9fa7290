package wal

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/durable/tornwrite"
	"github.com/nerova-freight/ledger/test/seeds"
)

const testSlotBytes = 4 * blockBytes

var copyOptions = Options{MaxCopyBytes: testSlotBytes}

// getTestEnd describes a log whose last entry has index.
func getTestEnd(index uint64) LogEnd { return LogEnd{Position{Term: 1, Index: index}, index + 100} }

func markLog(t *testing.T, log *Log, allowsCopies bool) {
	require.NoError(t, log.SyncDescribedEndMarker(EndMarker{
		Number: log.GetSyncCount(), End: getTestEnd(log.GetLastIndex()), AllowsCopies: allowsCopies,
	}))
}

// commitEntry appends one entry, and makes the second write for which a reply would wait.
func commitEntry(t *testing.T, log *Log, dataBytes int, allowsCopies bool) {
	prepared := prepareEntry(t, log, dataBytes)
	var frameCopy *FrameCopy
	if allowsCopies {
		frameCopy = prepared.PrepareCopy(getTestEnd(log.GetLastIndex()))
	}
	if require.NoError(t, prepared.Execute()); frameCopy == nil {
		markLog(t, log, allowsCopies)
	} else {
		require.NoError(t, frameCopy.Execute())
	}
}

// createCopiedLog returns an open log in which frame n holds entry n. With copies, only the first frame is marked.
func createCopiedLog(t *testing.T, frameCount int, allowsCopies bool) (*vfs.MemFS, *Log) {
	memory := vfs.NewCrashableMem()
	log := openLog(t, memory, testDirectory, copyOptions)
	for range frameCount {
		commitEntry(t, log, 200, allowsCopies)
	}
	return memory, log
}

func getFileData(t *testing.T, memory *vfs.MemFS, name string) []byte {
	data, err := memory.UnsafeGetFileDataBuffer(memory.PathJoin(testDirectory, name))
	require.NoError(t, err)
	return data
}

func cloneDisk(memory *vfs.MemFS) *vfs.MemFS { return memory.CrashClone(vfs.CrashCloneCfg{}) }

// classifyEntry returns what Open makes of the entry at index.
func classifyEntry(t *testing.T, image *vfs.MemFS, index uint64) string {
	log, err := Open(image, testDirectory, copyOptions)
	require.NoError(t, err)
	defer log.Close()
	switch tail := log.GetLostTail(); {
	case uint64(len(readContents(t, log).entries)) >= index:
		return "kept"
	case tail == getTestEnd(index):
		return "lost, with its digest"
	case tail == LogEnd{Position: getTestEnd(index).Position}:
		return "lost, with its position"
	case tail == UnknownEnd:
		return "lost, with no position"
	case log.GetUncertainTail() == Position{}:
		return "torn"
	}
	return fmt.Sprintf("lost tail %v, uncertain tail %v", log.GetLostTail(), log.GetUncertainTail())
}

// regionFaults damage the two blocks of a write, which had the contents previous before it.
var regionFaults = map[string]func(region, previous []byte){
	"intact": func(_, _ []byte) {},
	"flipped": func(region, _ []byte) {
		region[frameHeaderBytes+10] ^= 0xff
		region[blockBytes+frameHeaderBytes+20] ^= 0xff
	},
	"half zeroed": func(region, _ []byte) { clear(region[:blockBytes]) },
	"zeroed":      func(region, _ []byte) { clear(region) },
	"reverted":    func(region, previous []byte) { copy(region, previous) },
}

// The faults hit the last acknowledged write. "torn" is its silent loss.
func TestFaultsOfAFrameAndOfItsSecondWrite(t *testing.T) {
	const number = 12
	for _, test := range []struct{ frameFault, secondFault, withCopy, withMarker string }{
		{"intact", "zeroed", "kept", "kept"},
		{"half zeroed", "zeroed", "kept", "kept"},
		{"flipped", "intact", "kept", "lost, with its digest"},
		{"zeroed", "intact", "kept", "lost, with its digest"},
		{"flipped", "flipped", "lost, with its digest", "lost, with its position"},
		{"zeroed", "flipped", "lost, with its digest", "torn"},
		{"flipped", "half zeroed", "lost, with its digest", "lost, with its digest"},
		{"zeroed", "half zeroed", "lost, with its digest", "lost, with its digest"},
		{"flipped", "zeroed", "lost, with its position", "lost, with its position"},
		{"zeroed", "zeroed", "lost, with no position", "torn"},
		{"flipped", "reverted", "torn", "torn"},
		{"zeroed", "reverted", "torn", "torn"},
	} {
		for allowsCopies, expected := range map[bool]string{true: test.withCopy, false: test.withMarker} {
			memory, log := createCopiedLog(t, number-1, allowsCopies)
			before := cloneDisk(memory)
			commitEntry(t, log, 200, allowsCopies)
			image, name, offset := cloneDisk(memory), copyFileName, number%copySlotCount*testSlotBytes
			if !allowsCopies {
				name, offset = endMarkerFileName, getEndMarkerBlock(number-1)*blockBytes
			}
			regionFaults[test.frameFault](getSegmentData(t, image, log, log.segments[0])[(number-1)*smallFrameBytes:], nil)
			regionFaults[test.secondFault](
				getFileData(t, image, name)[offset:][:2*blockBytes], getFileData(t, before, name)[offset:])
			image = cloneWithDamage(image)
			for range 2 { // The result outlasts the next reboot.
				require.Equal(t, expected, classifyEntry(t, image, number), "%+v, copies %t", test, allowsCopies)
				image = cloneDisk(image)
			}
		}
	}
}

func TestLostFramesAreDetectedAfterTheirSlotsWereUsedAgain(t *testing.T) {
	const frameCount = 3 * copySlotCount
	memory, log := createCopiedLog(t, frameCount, true)
	for keptCount := 1; keptCount < frameCount; keptCount++ {
		image, expected := cloneDisk(memory), "lost, with its digest"
		clear(getSegmentData(t, image, log, log.segments[0])[keptCount*smallFrameBytes:])
		if keptCount >= frameCount-copySlotCount {
			expected = "kept"
		}
		require.Equal(t, expected, classifyEntry(t, image, frameCount), "%d frames are kept", keptCount)
	}
}

func TestCopiesRestoreFramesThatAMissingOrDamagedMarkerCovered(t *testing.T) {
	memory, log := createCopiedLog(t, 3, true)
	commitEntry(t, log, 2*testSlotBytes, true) // It has no copy.
	commitEntry(t, log, 200, true)
	for _, isCopyDamaged := range []bool{false, true} {
		image, segment := cloneDisk(memory), log.segments[0]
		data := getSegmentData(t, image, log, segment)
		clear(data[smallFrameBytes : 3*smallFrameBytes])
		clear(getFileData(t, image, endMarkerFileName))
		if !isCopyDamaged {
			require.Equal(t, "kept", classifyEntry(t, image, 5))
			continue
		}
		clear(data[3*smallFrameBytes:])
		require.Equal(t, "lost, with its digest", classifyEntry(t, image, 5))
	}
}

func TestRingThatIsMissingOrForeignProvesNoTear(t *testing.T) {
	memory, log := createCopiedLog(t, 3, true)
	other, _ := createCopiedLog(t, 2, true)
	for _, ring := range [][]byte{nil, getFileData(t, other, copyFileName)} {
		image := cloneDisk(memory)
		clear(getSegmentData(t, image, log, log.segments[0])[2*smallFrameBytes:])
		if copy(getFileData(t, image, copyFileName), ring); ring == nil {
			require.NoError(t, image.Remove(image.PathJoin(testDirectory, copyFileName)))
		}
		require.Equal(t, "lost, with no position", classifyEntry(t, image, 3))
	}
	markLog(t, log, false) // A node that stops cleanly needs no ring.
	require.NoError(t, errors.Join(log.Close(), memory.Remove(memory.PathJoin(testDirectory, copyFileName))))
	require.Equal(t, "torn", classifyEntry(t, memory, 4))
}

// The first process leaves a torn frame, and a complete copy of its successor, whose number is then used again.
func TestPowerLossWhileTheRingIsFormattedLosesNothingAndRaisesNoAlarm(t *testing.T) {
	memory, log := createCopiedLog(t, 3, true)
	prepareEntry(t, log, 10).PrepareCopy(getTestEnd(4))
	require.NoError(t, prepareEntry(t, log, 10).PrepareCopy(getTestEnd(5)).Execute())
	memory = cloneDisk(memory)

	random, model, formatImageCount := rand.New(rand.NewPCG(1, 1)), tornwrite.AtomicSectors, 0
	checkCrashImages := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if model = tornwrite.AtomicSectors; strings.HasSuffix(operation.Path, copyFileName) {
			model, formatImageCount = tornwrite.RandomBlocks, formatImageCount+1
		}
		for i := 0; i < 50 && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite; i++ {
			image := cloneDisk(memory)
			require.NoError(t, model.ApplyPartially(image, memory, testDirectory, random))
			require.Equal(t, "kept", classifyEntry(t, cloneDisk(image), 3))
			require.Equal(t, "torn", classifyEntry(t, image, 5))
		}
		return nil
	})
	log = openLog(t, errorfs.Wrap(memory, checkCrashImages), testDirectory, copyOptions)
	formatImageCount = 0
	commitEntry(t, log, 10, true) // The frame equals the torn one, so the stale copy would continue it.
	require.NotZero(t, formatImageCount)
	require.Equal(t, "torn", classifyEntry(t, cloneDisk(memory), 5))
}

// Each round executes a part of the writes in flight, and may tear the others and damage an acknowledged frame.
func TestPowerLossWithCopiesInFlight(t *testing.T) {
	for seed := range seeds.ScaleCount(20) {
		random, memory := rand.New(rand.NewPCG(seed, 5)), vfs.NewCrashableMem()
		model, options := tornwrite.Model(seed%2), Options{SegmentBytes: 32 * smallFrameBytes, MaxCopyBytes: testSlotBytes}
		log := openLog(t, memory, testDirectory, options)
		commitEntry(t, log, 10, true)
		for round := range 60 {
			acknowledgedIndex, writes := log.GetLastIndex(), []func() error{}
			needsMarker := false
			for range 1 + random.IntN(MaxFramesInFlight) {
				prepared := prepareEntry(t, log, 1+random.IntN(2)*random.IntN(testSlotBytes))
				writes = append(writes, prepared.Execute)
				if frameCopy := prepared.PrepareCopy(getTestEnd(log.GetLastIndex())); frameCopy != nil {
					writes = append(writes, frameCopy.Execute)
				} else {
					needsMarker = true
				}
			}
			expected := readContents(t, log).entries
			random.Shuffle(len(writes), func(i, j int) { writes[i], writes[j] = writes[j], writes[i] })
			var torn *vfs.MemFS
			for i, tornIndex := 0, random.IntN(len(writes)); i < len(writes); i++ {
				if i == tornIndex {
					torn = cloneDisk(memory)
				}
				require.NoError(t, writes[i]())
			}
			if random.IntN(3) > 0 {
				if needsMarker {
					markLog(t, log, true)
				}
				continue
			}
			require.NoError(t, model.ApplyPartially(torn, memory, testDirectory, random))
			checkDamageIsDetected(t, cloneDisk(torn), log, acknowledgedIndex, options)
			memory, log = torn, openLog(t, torn, testDirectory, options)
			require.GreaterOrEqual(t, log.GetLastIndex(), acknowledgedIndex, "seed %d, round %d", seed, round)
			require.Equal(t, expected[:log.GetLastIndex()], readContents(t, log).entries, "seed %d, round %d", seed, round)
			if model == tornwrite.AtomicSectors {
				require.Zero(t, log.GetUncertainTail(), "seed %d, round %d", seed, round)
			}
			log.ResolveUncertainTail()
			commitEntry(t, log, 10, true)
		}
	}
}

// checkDamageIsDetected zeroes the frame of an acknowledged entry with all that follows, and a sector of each copy.
func checkDamageIsDetected(t *testing.T, image *vfs.MemFS, log *Log, index uint64, options Options) {
	if index == 1 {
		return // A log without any frame is empty.
	}
	location := log.locations[index-1]
	position, _ := findSegment(log.segments, location.segmentStart)
	clear(getSegmentData(t, image, log, log.segments[position])[location.offset&^(blockBytes-1):])
	for slot := range slices.Chunk(getFileData(t, image, copyFileName), testSlotBytes) {
		clear(slot[:sectorBytes])
	}
	salvaged, gaps, err := Salvage(image, testDirectory, options)
	require.NoError(t, err)
	require.True(t, salvaged.GetLostTail().Index >= index || len(gaps) > 0, "the loss of entry %d is silent", index)
	require.NoError(t, salvaged.Close())
}

func TestConcurrentCopiesOnARealDisk(t *testing.T) {
	directory := t.TempDir()
	log := openLog(t, vfs.Default, directory, Options{})
	commitEntry(t, log, 10, true)
	for range 20 {
		var group sync.WaitGroup
		for range MaxFramesInFlight {
			prepared := prepareEntry(t, log, 10_000)
			frameCopy := prepared.PrepareCopy(getTestEnd(log.GetLastIndex()))
			group.Go(func() { assert.NoError(t, prepared.Execute()) })
			group.Go(func() { assert.NoError(t, frameCopy.Execute()) })
		}
		group.Wait()
	}
	contents, lastOffset := readContents(t, log), log.locations[len(log.locations)-3].offset&^(blockBytes-1)
	require.NoError(t, log.writeToSegment(1, allocateAligned(log.segments[0].usedBytes-lastOffset), lastOffset))
	require.NoError(t, log.Close())
	log = openLog(t, vfs.Default, directory, Options{})
	require.Equal(t, 3, log.GetRestoredFrameCount())
	require.Equal(t, contents, readContents(t, log))
}

func TestLargeFramesAreCopiedOnlyWhileTheyAreRare(t *testing.T) {
	log := openLog(t, vfs.NewMem(), testDirectory, Options{})
	commitEntry(t, log, 10, true)
	isCopied := func(dataBytes int) bool {
		frameCopy := prepareEntry(t, log, dataBytes).PrepareCopy(LogEnd{})
		require.NoError(t, log.Sync())
		return frameCopy != nil
	}
	require.True(t, isCopied(100<<10))
	require.False(t, isCopied(defaultMaxCopyBytes))
	appendAndSync(t, log, frameAverageWeight, 100<<10)
	require.False(t, isCopied(100<<10))
	require.True(t, isCopied(50<<10))
}

func TestStampKeepsItsFormat(t *testing.T) {
	memory, _ := loadFixture(t, formatVersion) // It fixes the id of the log.
	log := openLog(t, memory, testDirectory, copyOptions)
	commitEntry(t, log, 10, true)
	commitEntry(t, log, 10, true)
	ring := getFileData(t, memory, copyFileName)
	require.Len(t, ring, copySlotCount*testSlotBytes)
	require.Equal(t, "040639539b71a7ba37adc5d2", strings.TrimRight(hex.EncodeToString(ring[:sectorBytes]), "0"))
	require.Equal(t,
		"f9b420d69b71a7ba37adc5d22a00000000000000b538adbc10000000"+
			"01000000000000002a000000000000008e00000000000000924087d04e574c03",
		hex.EncodeToString(ring[42%copySlotCount*testSlotBytes:][:sectorDataStart+8]))
}
