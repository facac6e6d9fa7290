package chain

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// The first segment of a mergeFixture has mergeBlockCount blocks of mergeBlockEntries entries.
const (
	mergeEntryBytes, mergeBlockEntries, mergeBlockCount = 199, 3, 21
	mergeSegmentEntries                                 = mergeBlockEntries * mergeBlockCount
)

// mergeFixture is a chain with uncompressed blocks.
type mergeFixture struct {
	t       *testing.T
	fs      vfs.FS
	options Options
	entries [][]byte
	mark    *Mark
	// offsets has the start of each block of the first segment, and the end of the last.
	offsets []int
	// data is the file of the first segment, which open stores.
	data []byte
}

// newMergeFixture starts the entries at the indexes in prefixes with their values.
func newMergeFixture(t *testing.T, entryCount int, prefixes map[int][]byte) *mergeFixture {
	const blockBytes = (mergeEntryBytes + 1) * mergeBlockEntries
	f := &mergeFixture{t: t, fs: vfs.NewMem(), options: Options{
		BlockBytes: blockBytes, SegmentBytes: blockBytes * mergeBlockCount, Salt: appendTestSalt, Codec: CodecS2,
	}}
	written := openChain(t, f.fs, nil, f.options)
	for index := range entryCount {
		entry := slices.Clone(prefixes[index])
		for len(entry) < mergeEntryBytes {
			digest := sha256.Sum256(fmt.Append(nil, index, len(entry)))
			entry = append(entry, digest[:]...)
		}
		f.entries = append(f.entries, entry[:mergeEntryBytes])
		written.Append(f.entries[index])
	}
	f.mark = flushChain(t, written)
	f.data = readFile(t, f.fs, getSegmentPath(f.fs, testDirectory, 0))
	f.offsets = []int{getSegmentHeaderBytes(0)}
	for number := range min(mergeBlockCount, entryCount/mergeBlockEntries) {
		f.offsets = append(f.offsets, f.offsets[number]+int(byteOrder.Uint32(f.data[f.offsets[number]+4:])))
	}
	return f
}

func (f *mergeFixture) damageHeaders(numbers ...int) {
	for _, number := range numbers {
		clear(f.data[f.offsets[number]:][:blockHeaderBytes])
	}
}

func (f *mergeFixture) damageBodies(numbers ...int) {
	for _, number := range numbers {
		f.data[f.offsets[number+1]-1] ^= 1
	}
}

func (f *mergeFixture) removeIndex() { f.data = f.data[:f.offsets[mergeBlockCount]+1] }

func (f *mergeFixture) open() *Chain {
	require.NoError(f.t, durable.WriteBytes(f.fs, getSegmentPath(f.fs, testDirectory, 0), f.data))
	return openChain(f.t, f.fs, f.mark, f.options)
}

// listUnreadableBlocks requires that each other entry of target is right.
func (f *mergeFixture) listUnreadableBlocks(target *Chain) (numbers []int) {
	for index, expected := range f.entries {
		if entry, err := target.Get(f.t.Context(), uint64(index)); err == nil {
			require.Equal(f.t, expected, entry, "entry %d", index)
		} else {
			require.ErrorIs(f.t, err, ErrDamaged)
			numbers = append(numbers, index/mergeBlockEntries)
		}
	}
	return slices.Compact(numbers)
}

// repairPartly returns the blocks that are unreadable afterwards.
func (f *mergeFixture) repairPartly(target *Chain, others ...OpenCopyFunc) []int {
	_, err := target.RepairPartly(f.t.Context(), 0, others...)
	require.NoError(f.t, err)
	return f.listUnreadableBlocks(target)
}

func TestSegmentWithoutAnIndexOnAnyNodeIsReadableBesideItsLostBlocks(t *testing.T) {
	for _, lostNumbers := range [][]int{{0}, {7}, {3, 5}, {2, 3, 12}} {
		f := newMergeFixture(t, mergeSegmentEntries+1, nil)
		f.damageBodies(lostNumbers...)
		f.removeIndex()
		require.Equal(t, lostNumbers, f.repairPartly(f.open()))
	}
}

func TestBlocksThatNoTreeNodeConfirmsStayAvailableToAFullRepair(t *testing.T) {
	f := newMergeFixture(t, mergeSegmentEntries+1, nil)
	other := slices.Clone(f.data[f.offsets[18]:])
	f.damageBodies(18, 19, 20)
	f.removeIndex()
	// Of the nodes in the next segment's header, the last one that ends in an intact block ends with block 15.
	target := f.open()
	for range 2 {
		require.Equal(t, []int{16, 17, 18, 19, 20}, f.repairPartly(target, newCopy(f.data)))
	}
	require.NoError(t, target.RepairSegment(t.Context(), 0, newCopy(other)))
	require.Empty(t, f.listUnreadableBlocks(target))
}

func TestSegmentWithoutAnIndexIsReadableBeforeALostBlockThatEndsATreeNode(t *testing.T) {
	for _, number := range []int{15, mergeBlockCount - 1} {
		f := newMergeFixture(t, mergeSegmentEntries+1, nil)
		f.damageBodies(number, number-1)
		f.removeIndex()
		unreadable := f.repairPartly(f.open())
		knownbug.ExpectFailureIf(t, number != 15, func(t require.TestingT) {
			require.Equal(t, []int{number - 1, number}, unreadable)
		})
	}
}

func TestTruncatedCopySuppliesABlockAtEachAlignment(t *testing.T) {
	for number := range mergeBlockCount - 3 {
		for _, lostNumber := range []int{number + 2, mergeBlockCount - 1} {
			f := newMergeFixture(t, mergeSegmentEntries+1, nil)
			truncated := slices.Clone(f.data[:f.offsets[number+2]])
			f.damageBodies(number, lostNumber)
			require.Equal(t, []int{lostNumber}, f.repairPartly(f.open(), newCopy(truncated)), "block %d", number)
		}
	}
}

func TestMergeTakesNoDivergedBlockBelowALostTreeNode(t *testing.T) {
	f := newMergeFixture(t, mergeSegmentEntries+1, nil)
	diverged := newMergeFixture(t, 13*mergeBlockEntries, map[int][]byte{34: []byte("another outcome")})
	f.damageBodies(11, 13) // The node over the entries [32, 40) ends in the second.
	target := f.open()
	_, err := target.RepairPartly(t.Context(), 0, newCopy(diverged.data))
	require.NoError(t, err)
	_, err = target.Get(t.Context(), 34)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.ErrorIs(t, err, ErrDamaged) })
}

func TestMergeTakesNoBlockOfALedgerThatHasDivergedInOneEntry(t *testing.T) {
	const lostNumber = 1
	// In the second case, the later block has no node that covers the entry.
	for number, blockCount := range map[int]int{4: 20, 11: 13} {
		f := newMergeFixture(t, mergeSegmentEntries+1, nil)
		diverged := newMergeFixture(t, blockCount*mergeBlockEntries,
			map[int][]byte{number*mergeBlockEntries + 1: []byte("another outcome")})
		diverged.damageBodies(lostNumber)
		f.damageBodies(lostNumber, number)
		require.Equal(t, []int{lostNumber, number}, f.repairPartly(f.open(), newCopy(diverged.data)))

		f.data = diverged.data // The node has only that copy.
		require.Contains(t, f.repairPartly(f.open()), number)
	}
}

// encodeEmbeddedFrames returns an entry for the block with number. It has frames that together claim all its entries.
func encodeEmbeddedFrames(number int) map[int][]byte {
	start := uint64(number * mergeBlockEntries)
	frames := new(blockEncoder).appendBlock(nil, &block{start: start, data: []byte("a"), ends: []int{1}},
		storedSource{}, codecNone)
	second := &block{start: start + 1, data: []byte("bc"), ends: []int{1, 2}}
	second.spanning = []Hash{sha256.Sum256(nil), sha256.Sum256(frames)}
	return map[int][]byte{int(start) + 1: new(blockEncoder).appendBlock(frames, second, storedSource{}, codecNone)}
}

func TestFramesWithinAnEntryNeverPassAsBlocks(t *testing.T) {
	const number = 6
	prefixes := encodeEmbeddedFrames(number)
	for _, damage := range []func(*mergeFixture, ...int){(*mergeFixture).damageHeaders, (*mergeFixture).damageBodies} {
		for _, hasIndex := range []bool{true, false} {
			f := newMergeFixture(t, mergeSegmentEntries+1, prefixes)
			require.True(t, bytes.Contains(f.data, prefixes[number*mergeBlockEntries+1]))
			if damage(f, number, 14); !hasIndex {
				f.removeIndex()
			}
			target, visitCount := f.open(), 0
			err := SalvageEntries(t.Context(), f.fs, testDirectory, f.mark, appendTestSalt, 0,
				func(index uint64, entry []byte) error {
					require.Equal(t, f.entries[index], entry)
					visitCount++
					return nil
				})
			require.ErrorContains(t, err, "lacks the entries 18 to 20, 42 to 44")
			require.Equal(t, len(f.entries)-2*mergeBlockEntries, visitCount)
			require.Equal(t, []int{number, 14}, f.repairPartly(target), "sealed, hasIndex %t", hasIndex)
		}

		for _, blockCount := range []int{number + 1, number + 2} {
			f := newMergeFixture(t, blockCount*mergeBlockEntries+1, prefixes)
			damage(f, number)
			require.Equal(t, []int{number}, f.listUnreadableBlocks(f.open()), "active")

			f.open() // It stores the file again.
			segment, mark, err := Files{FS: f.fs, Directory: testDirectory}.SealActiveSegment(f.mark, appendTestSalt)
			require.NoError(t, err)
			_, err = BeginCopy(f.fs, testDirectory, mark, []Segment{segment}, appendTestSalt)
			require.NoError(t, err)
			require.Equal(t, []int{number}, f.listUnreadableBlocks(openChain(t, f.fs, mark, f.options)), "restored")
		}
	}
}

func TestHeaderThatNoCopyHasIsDerivedFromTheEarlierSegments(t *testing.T) {
	f := newMergeFixture(t, 2*mergeSegmentEntries+10, nil)
	for _, number := range []uint64{1, 2} { // The second is active.
		flipBit(t, f.fs, getSegmentPath(f.fs, testDirectory, number), 2)
		target := f.open()
		require.NoError(t, target.RepairSegment(t.Context(), number))
		require.NoError(t, target.CheckSegment(t.Context(), number, io.Discard))
		require.Empty(t, f.listUnreadableBlocks(target))
	}
}

func TestSingleBlockBetweenALostHeaderAndAnotherDamagedBlockIsReadable(t *testing.T) {
	f := newMergeFixture(t, mergeSegmentEntries+1, nil)
	f.damageHeaders(4)
	f.damageBodies(6)
	f.removeIndex()
	unreadable := f.repairPartly(f.open())
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, []int{4, 6}, unreadable) })
}
