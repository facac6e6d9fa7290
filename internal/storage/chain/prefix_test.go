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

func (p *remotePrefix) GetChain() *Chain { return nil }

func (p *remotePrefix) FetchRange(ctx context.Context, index, size uint64, _ Hash) (fetched Range, err error) {
	p.fetchCount++
	fetched.Start = index - index%8
	end := min(fetched.Start+8, size)
	if fetched.Proof, err = p.source.ProveRange(ctx, fetched.Start, end, size); err != nil {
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
			requireEntryAndProof(t, whole, partial, index, size)
			require.Equal(t, index >= skippedSize, prefix.fetchCount == 0, "only skipped entries need the prefix")
		}
		require.NoError(t, partial.Close())
	}
}

// requireEntryAndProof requires that partial has the entry at index, with the proof that whole has for size.
func requireEntryAndProof(t *testing.T, whole, partial *Chain, index, size uint64) {
	t.Helper()
	expected, err := whole.ProveInclusion(t.Context(), index, size)
	require.NoError(t, err)
	actual, err := partial.ProveInclusion(t.Context(), index, size)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	entry, err := partial.Get(t.Context(), index)
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint("entry ", index), string(entry))
}
