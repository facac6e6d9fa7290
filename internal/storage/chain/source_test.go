package chain

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

var sourceOptions = Options{BlockBytes: 200, SegmentBytes: 1500, Locate: locateBrackets}

// locateBrackets returns the range from the first '[' to the last ']'.
func locateBrackets(entry []byte) (start, end int) {
	return max(bytes.IndexByte(entry, '['), 0), bytes.LastIndexByte(entry, ']') + 1
}

func makeSource(parts ...[]byte) Source {
	data := bytes.Join(parts, nil)
	return Source{Data: data, Compressed: CodecZstd.AppendCompressed(nil, data)}
}

// makeRandomPart returns an incompressible part, which appears literally in any file that stores it.
func makeRandomPart(seed byte, length int) []byte {
	part := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(part)
	part[0], part[length-1] = '[', ']'
	return part
}

func requireStoredEntries(t *testing.T, fs vfs.FS, target *Chain, expected [][]byte) {
	t.Helper()
	reopened := openChain(t, fs, flushChain(t, target), sourceOptions)
	require.Equal(t, uint64(len(expected)), reopened.GetSize())
	tree := NewTree(nil)
	require.NoError(t, reopened.Read(t.Context(), 0, reopened.GetSize(), func(index uint64, entry []byte) error {
		tree.Append(entry)
		if !bytes.Equal(expected[index], entry) {
			return fmt.Errorf("entry %d differs", index)
		}
		return nil
	}))
	require.Equal(t, target.GetRoot(), tree.GetRoot())
	for number := range reopened.GetDurableSegmentCount() {
		segment, err := reopened.GetSegment(number)
		require.NoError(t, err)
		require.NoError(t, VerifySegment(bytes.NewReader(readFile(t, fs, getSegmentPath(fs, testDirectory, number))),
			segment, nil))
	}
}

// appendSourceRound appends the entries of up to three sources, with skipped
// parts, entries of no source and mismatches. It depends only on seed.
func appendSourceRound(target *Chain, seed uint64) (entries [][]byte) {
	random := rand.New(rand.NewPCG(seed, 3))
	var sources []Source
	var parts [][]byte
	for range random.IntN(4) {
		start := len(parts)
		for range 1 + random.IntN(12) {
			parts = append(parts, fmt.Appendf(nil, "[%0*d]", random.IntN(80), random.Int()))
		}
		sources = append(sources, makeSource(parts[start:]...))
	}
	target.SetSources(sources)
	for _, part := range append(parts, []byte("[after the sources]")) {
		var added [][]byte
		switch choice := random.IntN(40); {
		case choice < 4:
			target.SkipSourceBytes(len(part), choice > 0)
		case choice == 4:
			added = [][]byte{[]byte("[mismatch]")}
		case choice < 9:
			added = [][]byte{makeEntry(random.Uint64()), part}
		default:
			added = [][]byte{fmt.Appendf(nil, "prefix %d %s suffix %d", choice/30, part, choice/35)}
		}
		for _, entry := range added {
			target.Append(entry)
		}
		entries = append(entries, added...)
	}
	target.SetSources(nil)
	return entries
}

func TestSourcesKeepEntriesAndFilesAcrossRestarts(t *testing.T) {
	referenceFS, restartedFS := vfs.NewMem(), vfs.NewMem()
	reference, restarted := openChain(t, referenceFS, nil, sourceOptions), openChain(t, restartedFS, nil, sourceOptions)
	var expected [][]byte
	for seed := range uint64(400) {
		expected = append(expected, appendSourceRound(reference, seed)...)
		if appendSourceRound(restarted, seed); seed%3 == 0 {
			restarted = openChain(t, restartedFS, flushChain(t, restarted), sourceOptions)
		}
	}
	requireStoredEntries(t, referenceFS, reference, expected)
	for number := range flushChain(t, restarted).GetSealedCount() + 1 {
		path := getSegmentPath(referenceFS, testDirectory, number)
		require.Equal(t, readFile(t, referenceFS, path), readFile(t, restartedFS, path), "segment %d", number)
	}
}

func TestSourceIsStoredUnlessExcludedOrMostlyUnreferenced(t *testing.T) {
	for name, test := range map[string]struct {
		skippedBytes       int
		mayStore, isStored bool
	}{
		"skipped":             {skippedBytes: 100, mayStore: true, isStored: true},
		"excluded":            {skippedBytes: 100},
		"mostly unreferenced": {skippedBytes: 700, mayStore: true},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			target := openChain(t, fs, nil, sourceOptions)
			first, skipped, last := makeRandomPart(1, 300), makeRandomPart(2, test.skippedBytes), makeRandomPart(3, 300)
			source := makeSource(first, skipped, last)
			target.SetSources([]Source{source})
			target.Append(first)
			target.SkipSourceBytes(len(skipped), test.mayStore)
			target.Append(last)
			target.SetSources(nil)
			requireStoredEntries(t, fs, target, [][]byte{first, last})
			file := readFile(t, fs, getSegmentPath(fs, testDirectory, 0))
			require.Equal(t, test.isStored, bytes.Contains(file, source.Compressed))
			require.Equal(t, test.isStored, bytes.Contains(file, skipped))
		})
	}
}

func TestBlockThatOutgrowsItsLimitEndsInsideASource(t *testing.T) {
	fs := vfs.NewMem()
	target := openChain(t, fs, nil, sourceOptions)
	parts := slices.Repeat([][]byte{[]byte("[part]")}, 10)
	target.SetSources([]Source{makeSource(parts...)})
	var expected [][]byte
	for _, part := range parts {
		expected = append(expected, append(make([]byte, maxBlockBytes/3), part...))
		target.Append(expected[len(expected)-1])
		require.Less(t, target.tail.getWeight(), maxBlockBytes)
	}
	target.SetSources(nil)
	requireStoredEntries(t, fs, target, expected)
}

func TestSmallSourcesStayWithinTheBlockLimitOfASegment(t *testing.T) {
	fs := vfs.NewMem()
	target := openChain(t, fs, nil, Options{BlockBytes: 200, Locate: locateBrackets})
	expected := slices.Repeat([][]byte{[]byte("[]")}, maxSegmentBlocks+1)
	target.SetSources(slices.Repeat([]Source{makeSource(expected[0])}, len(expected)))
	for _, entry := range expected {
		target.Append(entry)
	}
	require.Equal(t, uint64(1), flushChain(t, target).GetSealedCount())
	requireStoredEntries(t, fs, target, expected)
}
