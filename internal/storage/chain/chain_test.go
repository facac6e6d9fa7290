package chain

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/test/virtualtime"
)

const testDirectory = "chain"

var smallOptions = Options{BlockBytes: 200, SegmentBytes: 1500}

func appendTestSalt(destination []byte, index uint64, entry []byte) []byte {
	return byteOrder.AppendUint64(destination, index*31+uint64(len(entry)))
}

// makeEntry returns entries of varied length, including empty ones and ones
// larger than a test segment.
func makeEntry(index uint64) []byte {
	random := rand.New(rand.NewPCG(index, 1))
	repeatCount := random.IntN(6)
	if random.IntN(60) == 0 {
		repeatCount = 300
	}
	return bytes.Repeat(fmt.Appendf(nil, "entry %d;", index), repeatCount)
}

func openChain(t testing.TB, fs vfs.FS, mark *Mark, options Options) *Chain {
	t.Helper()
	opened, err := Open(fs, testDirectory, mark, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}

func appendUntil(target *Chain, size uint64) {
	for index := target.GetSize(); index < size; index++ {
		target.Append(makeEntry(index))
	}
}

// flushChain returns the mark after a round trip through its encoding.
func flushChain(t testing.TB, target *Chain) *Mark {
	t.Helper()
	flush := target.BeginFlush()
	require.NoError(t, flush.Commit())
	flush.Confirm()
	mark, err := DecodeMark(flush.Mark.Encode())
	require.NoError(t, err)
	return mark
}

func requireEntries(t *testing.T, target *Chain, start, end uint64) {
	t.Helper()
	next := start
	require.NoError(t, target.Read(t.Context(), start, end, func(index uint64, entry []byte) error {
		if index != next || !bytes.Equal(entry, makeEntry(index)) {
			return fmt.Errorf("unexpected entry at index %d, expected index %d", index, next)
		}
		next++
		return nil
	}))
	require.Equal(t, end, next)
}

func readFile(t testing.TB, fs vfs.FS, path string) []byte {
	t.Helper()
	file, err := fs.Open(path)
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	return data
}

func flipBit(t *testing.T, fs vfs.FS, path string, offset int) {
	t.Helper()
	data := readFile(t, fs, path)
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{data[offset] ^ 4}, int64(offset))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestRootsAndProofsMatchTlog(t *testing.T) {
	for name, salt := range map[string]SaltFunc{"unsalted": nil, "salted": appendTestSalt} {
		t.Run(name, func(t *testing.T) {
			options := smallOptions
			options.Salt = salt
			target := openChain(t, vfs.NewMem(), nil, options)
			var stored, leaves []Hash
			reference := tlog.HashReaderFunc(func(indexes []int64) (hashes []Hash, _ error) {
				for _, index := range indexes {
					hashes = append(hashes, stored[index])
				}
				return hashes, nil
			})
			roots := []Hash{target.GetRoot()}
			const size = 140
			for index := range uint64(size) {
				leaf := makeEntry(index)
				require.Equal(t, index, target.Append(leaf))
				if salt != nil {
					leaf = append(salt(nil, index, leaf), leaf...)
				}
				added, err := tlog.StoredHashes(int64(index), leaf, reference)
				require.NoError(t, err)
				stored, leaves = append(stored, added...), append(leaves, tlog.RecordHash(leaf))
				root, err := tlog.TreeHash(int64(index+1), reference)
				require.NoError(t, err)
				require.Equal(t, root, target.GetRoot())
				roots = append(roots, root)
			}
			for treeSize := range uint64(size + 1) {
				root, err := target.GetRootAt(t.Context(), treeSize)
				require.NoError(t, err)
				require.Equal(t, roots[treeSize], root)
				for index := range treeSize {
					proof, err := target.ProveInclusion(t.Context(), index, treeSize)
					require.NoError(t, err)
					require.NoError(t, tlog.CheckRecord(proof, int64(treeSize), root, int64(index), leaves[index]))
				}
			}
		})
	}
}

func TestRangeProofs(t *testing.T) {
	target := openChain(t, vfs.NewMem(), nil, smallOptions)
	var entries [][]byte
	for size := uint64(1); size <= 34; size++ {
		entries = append(entries, makeEntry(size-1))
		appendUntil(target, size)
		root := target.GetRoot()
		for start := range size {
			for end := start + 1; end <= size; end++ {
				proof, err := target.ProveRange(t.Context(), start, end, size)
				require.NoError(t, err)
				require.NoError(t, VerifyRange(start, entries[start:end], proof, size, root))
				altered := append([][]byte{[]byte("altered")}, entries[start+1:end]...)
				require.ErrorIs(t, VerifyRange(start, altered, proof, size, root), ErrInvalidProof)
				require.ErrorIs(t, VerifyRange(start, entries[start:end-1], proof, size, Hash{}), ErrInvalidProof)
				for position := range proof {
					proof[position][0] ^= 1
					require.ErrorIs(t, VerifyRange(start, entries[start:end], proof, size, root), ErrInvalidProof)
					proof[position][0] ^= 1
				}
			}
		}
	}
}

func TestReadsReturnEveryRange(t *testing.T) {
	target := openChain(t, vfs.NewMem(), nil, smallOptions)
	const size = 4000
	appendUntil(target, size)
	requireEntries(t, target, 0, size)
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		start := random.Uint64N(size)
		requireEntries(t, target, start, start+random.Uint64N(min(size-start, 300)+1))
		entry, err := target.Get(t.Context(), start)
		require.NoError(t, err)
		require.Equal(t, string(makeEntry(start)), string(entry))
	}
	require.LessOrEqual(t, len(target.cache.segments), maxOpenSegments)

	_, err := target.Get(t.Context(), size)
	require.ErrorIs(t, err, ErrOutOfRange)
	require.ErrorIs(t, target.Read(t.Context(), 1, size+1, nil), ErrOutOfRange)
	_, err = target.ProveInclusion(t.Context(), size, size)
	require.ErrorIs(t, err, ErrOutOfRange)
	_, err = target.ProveInclusion(t.Context(), 1<<64-1, size)
	require.ErrorIs(t, err, ErrOutOfRange)
}

func TestLargeEntriesRoundTripInMixedCodecs(t *testing.T) {
	fs := vfs.NewMem()
	target := openChain(t, fs, nil, Options{})
	incompressible := make([]byte, 5<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible)
	entries := [][]byte{[]byte("first"), incompressible, bytes.Repeat([]byte("compressible"), 500_000), []byte("last")}
	for _, entry := range entries {
		target.Append(entry)
	}
	reopened := openChain(t, fs, flushChain(t, target), Options{Codec: CodecS2})
	for _, entry := range entries {
		reopened.Append(entry)
	}
	for index, expected := range slices.Concat(entries, entries) {
		entry, err := reopened.Get(t.Context(), uint64(index))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, entry))
	}
}

func TestCrashesAndFlushesDoNotChangeTheFiles(t *testing.T) {
	const size = 1500
	referenceFS := vfs.NewMem()
	reference := openChain(t, referenceFS, nil, smallOptions)
	appendUntil(reference, size)
	sealedCount := flushChain(t, reference).GetSealedCount()

	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		fs := vfs.NewCrashableMem()
		target := openChain(t, fs, nil, smallOptions)
		var mark *Mark
		for target.GetSize() < size {
			appendUntil(target, min(size, target.GetSize()+random.Uint64N(120)))
			if random.IntN(2) == 0 {
				mark = flushChain(t, target)
				continue
			}
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
			target = openChain(t, fs, mark, smallOptions)
			requireEntries(t, target, 0, target.GetSize())
		}
		require.Equal(t, reference.GetRoot(), target.GetRoot(), "seed %d", seed)
		for number := range sealedCount + 1 {
			path := getSegmentPath(fs, testDirectory, number)
			require.Equal(t, readFile(t, referenceFS, path), readFile(t, fs, path), "seed %d, segment %d", seed, number)
		}
	}
}

func TestOpenDiscardsEntriesAfterTheMark(t *testing.T) {
	t.Chdir(t.TempDir())
	options := Options{BlockBytes: 200, SegmentBytes: 8000}
	target := openChain(t, vfs.Default, nil, options)
	appendUntil(target, 20)
	mark := flushChain(t, target)
	incompressible := make([]byte, 20_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible)
	target.Append(incompressible)
	require.NoError(t, target.Close())

	target = openChain(t, vfs.Default, mark, Options{})
	require.Equal(t, mark.GetRoot(), target.GetRoot())
	appendUntil(target, 1000)
	requireEntries(t, target, 0, 1000)
}

func TestOpenRejectsAnotherSalt(t *testing.T) {
	fs := vfs.NewMem()
	mark := flushChain(t, openChain(t, fs, nil, Options{Salt: appendTestSalt}))
	_, err := Open(fs, testDirectory, mark, Options{})
	require.ErrorIs(t, err, ErrWrongSalt)
	require.NotErrorIs(t, err, ErrDamaged)
}

func TestEveryBitFlipInASealedSegmentIsDetectedAndRepairable(t *testing.T) {
	fs := vfs.NewMem()
	var reported []uint64
	options := smallOptions
	options.OnDamage = func(number uint64, _ error) { reported = append(reported, number) }
	target := openChain(t, fs, nil, options)
	appendUntil(target, 200)
	mark := flushChain(t, target)
	segment, err := target.GetSegment(1)
	require.NoError(t, err)
	path := getSegmentPath(fs, testDirectory, 1)
	intact := readFile(t, fs, path)

	for offset := range intact {
		flipBit(t, fs, path, offset)
		damaged := readFile(t, fs, path)
		require.ErrorIs(t, VerifySegment(bytes.NewReader(damaged), segment, nil), ErrDamaged, "offset %d", offset)

		target, reported = openChain(t, fs, mark, options), nil
		if offset >= getSegmentHeaderBytes(segment.Start) { // reads do not use the header
			require.ErrorIs(t, target.Read(t.Context(), 0, 200, func(uint64, []byte) error { return nil }), ErrDamaged)
			require.Equal(t, []uint64{1}, reported)
		}
		// The other copy is damaged too, in another block.
		other := bytes.Clone(intact)
		other[(offset+len(other)/2)%len(other)] ^= 1
		require.NoError(t, target.RepairSegment(t.Context(), 1, newCopy(damaged), newCopy(other)))
		require.Equal(t, intact, readFile(t, fs, path))
		requireEntries(t, target, 0, 200)
	}
}

func TestFailedWriteKeepsEntriesReadableAndFailsTheFlush(t *testing.T) {
	for failedOperation := range int32(60) {
		memory := vfs.NewCrashableMem()
		var remaining atomic.Int32
		fs := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose &&
				remaining.Add(-1) == 0 {
				return errorfs.ErrInjected
			}
			return nil
		}))
		target := openChain(t, fs, nil, smallOptions)
		appendUntil(target, 50)
		mark := flushChain(t, target)

		remaining.Store(failedOperation + 1)
		appendUntil(target, 300)
		require.ErrorIs(t, target.BeginFlush().Commit(), errorfs.ErrInjected)
		require.ErrorIs(t, target.BeginFlush().Commit(), errorfs.ErrInjected)
		requireEntries(t, target, 0, 300)

		recovered := openChain(t, memory, mark, smallOptions)
		appendUntil(recovered, 300)
		require.Equal(t, target.GetRoot(), recovered.GetRoot())
		requireEntries(t, recovered, 0, 300)
	}
}

func TestReadersFollowAConcurrentWriter(t *testing.T) {
	target := openChain(t, vfs.NewMem(), nil, smallOptions)
	const size = 6000
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for next := uint64(0); next < size && !t.Failed(); {
				end := target.GetSize()
				requireEntries(t, target, next/2*2, end)
				_, err := target.GetRootAt(t.Context(), end)
				require.NoError(t, err)
				next = end
			}
		})
	}
	for end := uint64(500); end <= size; end += 500 {
		appendUntil(target, end)
		flushChain(t, target)
	}
	readers.Wait()
}

func FuzzDecodeMark(f *testing.F) {
	target := openChain(f, vfs.NewMem(), nil, smallOptions)
	appendUntil(target, 77)
	f.Add(flushChain(f, target).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if mark, err := DecodeMark(data); err == nil {
			_, err = DecodeMark(mark.Encode())
			require.NoError(t, err)
		}
	})
}

func FuzzDecodeBlock(f *testing.F) {
	source := block{start: 5, data: bytes.Repeat([]byte("ab"), 100), ends: []int{0, 150, 200}, spanning: []Hash{{1}}}
	f.Add(new(blockEncoder).appendBlock(nil, &source, storedSource{}, CodecZstd))
	f.Add(new(blockEncoder).appendBlock(nil, &source, storedSource{}, CodecS2))
	f.Add(new(blockEncoder).appendBlock(nil, &source, storedSource{}, CodecSplitZstd))
	f.Add(new(blockEncoder).appendBlock(nil, &source, storedSource{}, codecNone))
	var references referenceEncoder
	references.addLiterals(&source, 1)
	references.addEntry([]byte("ab"), 2, 146, []byte("ab"))
	references.addLiterals(&source, 3)
	stored := storedSource{compressed: CodecZstd.AppendCompressed(nil, source.data), dataBytes: len(source.data),
		references: references.encoded}
	f.Add(new(blockEncoder).appendBlock(nil, &source, stored, CodecZstd))
	f.Fuzz(func(t *testing.T, frame []byte) {
		if frame = bytes.Clone(frame); len(frame) >= 8 { // reach the code behind the checksum
			byteOrder.PutUint32(frame[4:], uint32(len(frame)))
			byteOrder.PutUint32(frame, computeChecksum(frame[4:]))
		}
		var decoded block
		if decoded.decode(frame) != nil {
			return
		}
		total := 0
		for index := decoded.start; index < decoded.getEnd(); index++ {
			total += len(decoded.getEntry(index))
		}
		require.Len(t, decoded.data, total)
	})
}

func FuzzReadSegment(f *testing.F) {
	fs := vfs.NewMem()
	target := openChain(f, fs, nil, smallOptions)
	appendUntil(target, 200)
	segment, err := target.GetSegment(1)
	require.NoError(f, err)
	intact := readFile(f, fs, getSegmentPath(fs, testDirectory, 1))
	f.Add(intact)
	f.Fuzz(func(t *testing.T, data []byte) {
		_, footerErr := readFooter(t.Context(), localFile{File: vfs.NewMemFile(data), size: int64(len(data))}, segment)
		if VerifySegment(bytes.NewReader(data), segment, nil) == nil {
			require.NoError(t, footerErr)
		}
	})
}

func TestBackgroundWriterServesReadersAndWritesTheSameFiles(t *testing.T) {
	const entryCount = 60_000
	var fileSystems [2]vfs.FS
	for index, writesInBackground := range []bool{false, true} {
		fileSystems[index] = vfs.NewMem()
		target := openChain(t, fileSystems[index], nil, Options{BlockBytes: 4 << 10, SegmentBytes: 300 << 10,
			Codec: CodecZstd, WritesInBackground: writesInBackground})
		for size := uint64(1000); size <= entryCount; size += 1000 {
			appendUntil(target, size)
			requireEntries(t, target, size-min(size, 1500), size-900)
		}
		mark := flushChain(t, target)
		require.Greater(t, mark.sealedCount, uint64(1))
		requireEntries(t, target, 0, entryCount)
		for number := range mark.sealedCount + 1 {
			path := getSegmentPath(fileSystems[0], target.directory, number)
			require.Equal(t, readFile(t, fileSystems[0], path), readFile(t, fileSystems[index], path))
		}
	}
}

func TestNewTailReusesTheBuffersOfAWrittenBlock(t *testing.T) {
	const blockBytes = 4096
	target := openChain(t, vfs.NewMem(), nil, Options{BlockBytes: blockBytes})
	for range 5 {
		target.Append(make([]byte, blockBytes))
		require.Empty(t, target.tail.data)
		require.GreaterOrEqual(t, cap(target.tail.data), blockBytes)
	}
}

// Another node may need the segment for a repair while this one is idle.
func TestBackgroundWriterSealsASegmentWithoutFurtherAppends(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		// A pooled Zstandard encoder has a channel, which must not be created inside the bubble.
		target := openChain(t, vfs.NewMem(), nil, Options{BlockBytes: 200, SegmentBytes: 1500, Codec: CodecS2,
			WritesInBackground: true})
		target.Append(make([]byte, 1500))
		synctest.Wait()
		segment, err := target.GetSegment(0)
		require.NoError(t, err)
		require.Equal(t, target.GetRoot(), segment.Root)
	})
}
