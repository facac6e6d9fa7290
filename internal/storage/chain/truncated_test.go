package chain

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func encodeTestFrame(index uint64, entry []byte) []byte {
	entries := &block{start: index, data: entry, ends: []int{len(entry)}}
	return new(blockEncoder).appendBlock(nil, entries, storedSource{}, codecNone)
}

func newTestSalvager(start uint64, parts ...[]byte) *blockSalvager {
	return newTruncationSalvager(func() (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader(slices.Concat(parts...))), nil
	}, start)
}

func TestTruncationScanSkipsEarlierBlocksWhole(t *testing.T) {
	embedded := encodeTestFrame(7, []byte("embedded in a value"))
	damaged := slices.Clone(embedded)
	damaged[0] ^= 1
	expected := encodeTestFrame(1, []byte("entry"))
	salvager := newTestSalvager(1, encodeTestFrame(0, slices.Concat(damaged, embedded)), expected)
	require.Equal(t, expected, salvager.peekFrame())
	require.Zero(t, salvager.rejectedBytes)
}

func TestTruncationScanChecksumsADamagedRandomBlockOnce(t *testing.T) {
	entry := make([]byte, 4<<20)
	_, err := rand.NewChaCha8([32]byte{}).Read(entry)
	require.NoError(t, err)
	damaged, expected := encodeTestFrame(0, entry), encodeTestFrame(1, []byte("entry"))
	damaged[0] ^= 1
	salvager := newTestSalvager(0, damaged, expected)
	require.Equal(t, expected, salvager.peekFrame())
	require.Equal(t, len(damaged), salvager.rejectedBytes)
}

func TestTruncationScanLimitsTheChecksumsOfATornBlock(t *testing.T) {
	header := encodeTestFrame(0, make([]byte, 1<<20))[:blockHeaderBytes]
	torn := encodeTestFrame(0, bytes.Repeat(header, 50_000))
	salvager := newTestSalvager(0, torn[:len(torn)-1])
	require.Nil(t, salvager.peekFrame())
	require.Positive(t, salvager.rejectedBytes)
	require.LessOrEqual(t, salvager.rejectedBytes, 5*maxFrameBytes)
}

// A scan takes about 15 ns for each byte outside a block, so padding would delay every start of a node.
func TestFileCopyEndsAtTheEndOfTheFile(t *testing.T) {
	fs := vfs.NewMem()
	file, err := fs.Create("segment", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write([]byte("flushed tail"))
	require.NoError(t, errors.Join(err, file.Close()))
	for offset, expected := range map[int64]string{0: "flushed tail", 8: "tail", 12: "", 100: ""} {
		source, err := getFileCopy(fs, "segment", offset)()
		require.NoError(t, err)
		data, err := io.ReadAll(source)
		require.NoError(t, errors.Join(err, source.Close()))
		require.Equal(t, expected, string(data))
	}
}
