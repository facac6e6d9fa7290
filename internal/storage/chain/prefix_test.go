package chain

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// remotePrefix fetches ranges of up to 8 entries from source.
type remotePrefix struct {
	source     *Chain
	fetchCount int
}

func (p *remotePrefix) GetChain(*Gap) *Chain { return nil }

func (p *remotePrefix) FetchRange(ctx context.Context, gap *Gap, index uint64) (fetched Range, err error) {
	size := gap.GetEnd()
	p.fetchCount++
	fetched.Start = max(index-index%8, gap.GetStart())
	end := min(fetched.Start+8, size)
	fetched.Proof, err = p.source.ProveRange(ctx, fetched.Start, end, size)
	if err != nil {
		return fetched, err
	}
	err = p.source.Read(ctx, fetched.Start, end, func(_ uint64, entry []byte) error {
		fetched.Entries = append(fetched.Entries, bytes.Clone(entry))
		return nil
	})
	return fetched, err
}

func TestChainWithASkippedPrefixGivesTheSameEntriesAndProofs(t *testing.T) {
	const size = 70
	ctx, options := t.Context(), Options{BlockBytes: 40, SegmentBytes: 120}
	appendEntries := func(target *Chain) {
		for index := target.GetSize(); index < size; index++ {
			target.Append(fmt.Append(nil, "entry ", index))
		}
	}
	whole, err := Open(vfs.NewMem(), "whole", nil, options)
	require.NoError(t, err)
	appendEntries(whole)
	for skippedSize := uint64(1); skippedSize <= size; skippedSize++ {
		root, err := whole.GetRootAt(ctx, skippedSize)
		require.NoError(t, err)
		frontier, err := whole.ProveRange(ctx, skippedSize, skippedSize, skippedSize)
		require.NoError(t, err)
		fs, prefix := vfs.NewMem(), &remotePrefix{source: whole}
		partial, err := Open(fs, "partial", nil, options)
		require.NoError(t, err)
		require.ErrorIs(t, partial.SkipTo(skippedSize, Hash{}, frontier), ErrInvalidProof)
		require.NoError(t, partial.SkipTo(skippedSize, root, frontier))
		appendEntries(partial)
		_, err = partial.Get(ctx, 0)
		require.ErrorIs(t, err, ErrPrefixUnavailable)
		flush := partial.BeginFlush()
		require.NoError(t, flush.Commit())
		require.NoError(t, partial.Close())

		mark, err := DecodeMark(flush.Mark.Encode())
		require.NoError(t, err)
		partial, err = Open(fs, "partial", mark, Options{Prefix: prefix})
		require.NoError(t, err)
		for offset := range uint64(size) {
			index := size - 1 - offset
			expected, err := whole.ProveInclusion(ctx, index, size)
			require.NoError(t, err)
			actual, err := partial.ProveInclusion(ctx, index, size)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			entry, err := partial.Get(ctx, index)
			require.NoError(t, err)
			require.Equal(t, fmt.Sprint("entry ", index), string(entry))
			require.Equal(t, index >= skippedSize, prefix.fetchCount == 0, "only skipped entries need the prefix")
		}
		require.NoError(t, partial.Close())
	}
}

func TestChainWithGapsGivesTheSameEntriesAndProofsAfterACopy(t *testing.T) {
	const size, gapSize = 90, 13
	ctx, options := t.Context(), Options{BlockBytes: 40, SegmentBytes: 120}
	appendEntries := func(target *Chain, end uint64) {
		for index := target.GetSize(); index < end; index++ {
			target.Append(fmt.Append(nil, "entry ", index))
		}
	}
	whole, err := Open(vfs.NewMem(), "whole", nil, options)
	require.NoError(t, err)
	appendEntries(whole, size)
	skipEntries := func(target *Chain) {
		start := target.GetSize()
		last := Range{Start: start, Entries: [][]byte{fmt.Append(nil, "entry ", start)}}
		last.Proof, err = whole.ProveRange(ctx, start, start+1, start+gapSize)
		require.NoError(t, err)
		root, err := whole.GetRootAt(ctx, start+gapSize)
		require.NoError(t, err)
		require.ErrorIs(t, target.AppendAndSkip(last, start+gapSize, Hash{}), ErrInvalidProof)
		require.NoError(t, target.AppendAndSkip(last, start+gapSize, root))
	}
	options.Prefix = &remotePrefix{source: whole}
	options.OnDamage = func(_ uint64, cause error) { t.Error(cause) }
	for keptSize := uint64(1); keptSize <= size-2*gapSize; keptSize++ {
		fs := vfs.NewMem()
		partial, err := Open(fs, "partial", nil, options)
		require.NoError(t, err)
		appendEntries(partial, keptSize)
		flush := partial.BeginFlush()
		skipEntries(partial) // The reopened chain has lost this skip.
		require.NoError(t, flush.Commit())
		require.NoError(t, partial.Close())
		partial, err = Open(fs, "partial", flush.Mark, options)
		require.NoError(t, err)
		skipEntries(partial)
		skipEntries(partial)
		appendEntries(partial, size)
		flush = partial.BeginFlush()
		require.NoError(t, flush.Commit())

		mark, err := DecodeMark(flush.Mark.Encode())
		require.NoError(t, err)
		copyChain(t, fs, "partial", "copy", mark)
		copied, err := Open(fs, "copy", mark, options)
		require.NoError(t, err)
		require.Len(t, copied.ListGaps(), 2)
		require.NoError(t, copied.Read(ctx, 0, size, func(index uint64, entry []byte) error {
			require.Equal(t, fmt.Sprint("entry ", index), string(entry))
			expected, err := whole.ProveInclusion(ctx, index, size)
			require.NoError(t, err)
			actual, err := copied.ProveInclusion(ctx, index, size)
			require.Equal(t, expected, actual)
			return err
		}))
	}
}

func copyChain(t *testing.T, fs vfs.FS, sourceDirectory, directory string, mark *Mark) {
	var segments []Segment
	addSegment := func(segment Segment, _ int64) { segments = append(segments, segment) }
	require.NoError(t, VisitCatalog(fs, sourceDirectory, mark, addSegment))
	target, err := BeginCopy(fs, directory, mark, segments, nil)
	require.NoError(t, err)
	for _, segment := range segments {
		require.NoError(t, target.WriteSegment(segment, []OpenCopyFunc{GetLocalCopy(fs, sourceDirectory, segment.Number)}))
	}
	require.NoError(t, target.WriteActiveSegment([]OpenCopyFunc{GetLocalCopy(fs, sourceDirectory, mark.sealedCount)}))
	require.NoError(t, target.Finish(t.Context(), 0))
}
