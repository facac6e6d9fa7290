package chain

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestPointReadsMatchTheAppendedEntriesWithEveryCodec(t *testing.T) {
	for _, codec := range []Codec{CodecZstd, CodecS2, CodecSplitZstd} {
		random := rand.New(rand.NewPCG(1, 1))
		target := openChain(t, vfs.NewMem(), nil, Options{Codec: codec, SegmentBytes: 200 << 10, EntryCacheBytes: 64 << 10})
		entries := make([][]byte, 3000)
		for index := range entries {
			maxLength := []int{1, 400, 400, 400}[index%4]
			if index%500 == 499 {
				maxLength = 100_000
			}
			entries[index] = bytes.Repeat([]byte{byte(index)}, random.IntN(maxLength))
			target.Append(entries[index])
		}
		for range 5000 {
			index := random.IntN(1 + random.IntN(len(entries)))
			entry, err := target.Get(t.Context(), uint64(index))
			require.NoError(t, err)
			require.True(t, bytes.Equal(entries[index], entry), "index %d", index)
			clear(entry) // The caller owns it.
		}
		require.NoError(t, target.Read(t.Context(), 0, target.GetSize(), func(index uint64, entry []byte) error {
			require.True(t, bytes.Equal(entries[index], entry), "index %d", index)
			return nil
		}))
	}
}

const requestTime = 30 * time.Millisecond

// slowArchive serves the segments of another file system, at requestTime for each read.
type slowArchive struct {
	Archive
	fs        vfs.FS
	readCount atomic.Int64
}

type slowFile struct {
	SegmentFile
	archive *slowArchive
}

func (a *slowArchive) FindSegment(context.Context, Segment) error { return nil }

func (a *slowArchive) OpenSegment(_ context.Context, segment Segment) (SegmentFile, error) {
	file, err := OpenFile(a.fs, getSegmentPath(a.fs, testDirectory, segment.Number))
	return slowFile{file, a}, err
}

func (f slowFile) ReadAt(ctx context.Context, buffer []byte, offset int64) error {
	f.archive.readCount.Add(1)
	time.Sleep(requestTime)
	return f.SegmentFile.ReadAt(ctx, buffer, offset)
}

func TestPrefetchReadsArchivedEntriesInParallel(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		// A pooled Zstandard coder has a channel, which must not be created inside the bubble.
		archive, options := &slowArchive{fs: vfs.NewMem()}, Options{BlockBytes: 200, SegmentBytes: 1500, Codec: CodecS2}
		appendUntil(openChain(t, archive.fs, nil, options), 10_000)
		options.Archive, options.EntryCacheBytes = archive, 1<<20
		target := openChain(t, vfs.NewMem(), nil, options)
		appendUntil(target, 10_000)
		for number := range flushChain(t, target).GetSealedCount() {
			require.NoError(t, target.RemoveLocalSegment(number))
		}
		var indexes []uint64
		for index := range uint64(100) {
			indexes = append(indexes, 90*index)
		}
		startTime := time.Now()
		target.Prefetch(t.Context(), indexes, 1<<20)
		for _, index := range indexes {
			requireEntries(t, target, index, index+1)
		}
		require.Less(t, time.Since(startTime), time.Second, "the clock is simulated")
		require.GreaterOrEqual(t, archive.readCount.Load(), int64(len(indexes)))
	})
}
