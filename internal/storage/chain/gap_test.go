package chain

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestChainWithTwoGapsGivesTheSameEntriesAndProofs(t *testing.T) {
	const size = 90
	ctx, options := t.Context(), Options{BlockBytes: 40, SegmentBytes: 120}
	appendEntries := func(target *Chain, end uint64) {
		for index := target.GetSize(); index < end; index++ {
			target.Append(fmt.Append(nil, "entry ", index))
		}
	}
	whole, err := Open(vfs.NewMem(), "whole", nil, options)
	require.NoError(t, err)
	appendEntries(whole, size)
	options.Prefix = &remotePrefix{source: whole}
	for start := uint64(1); start <= 30; start++ {
		fs := vfs.NewMem()
		partial, err := Open(fs, "partial", nil, options)
		require.NoError(t, err)
		flushChain := func() []byte {
			flush := partial.BeginFlush()
			require.NoError(t, flush.Commit())
			return flush.Mark.Encode()
		}
		reopenChain := func(encodedMark []byte) {
			require.NoError(t, partial.Close())
			mark, err := DecodeMark(encodedMark)
			require.NoError(t, err)
			partial, err = Open(fs, "partial", mark, options)
			require.NoError(t, err)
		}
		for _, gapStart := range []uint64{start, start + 30} {
			appendEntries(partial, gapStart)
			markBeforeSkip, gapEnd := flushChain(), gapStart+21
			root, err := whole.GetRootAt(ctx, gapEnd)
			require.NoError(t, err)
			require.ErrorIs(t, partial.FetchAndSkip(ctx, gapEnd, Hash{}), ErrInvalidProof)
			require.NoError(t, partial.FetchAndSkip(ctx, gapEnd, root))
			reopenChain(markBeforeSkip) // A crash before the next flush repeats the skip.
			require.Equal(t, gapStart, partial.GetSize())
			require.NoError(t, partial.FetchAndSkip(ctx, gapEnd, root))
		}
		appendEntries(partial, size)
		reopenChain(flushChain())
		require.Len(t, partial.listGaps(), 2)
		for index := range uint64(size) {
			requireEntryAndProof(t, whole, partial, index, size)
		}
		require.NoError(t, partial.Close())
	}
}

func TestSkipInStepsLeavesOneGapAndSurvivesACrashAtEachStep(t *testing.T) {
	const size, gapStart = 90, 11
	ctx, fs, options := t.Context(), vfs.NewMem(), Options{BlockBytes: 40, SegmentBytes: 120}
	appendEntries := func(target *Chain, end uint64) {
		for index := target.GetSize(); index < end; index++ {
			target.Append(fmt.Append(nil, "entry ", index))
		}
	}
	whole, err := Open(vfs.NewMem(), "whole", nil, options)
	require.NoError(t, err)
	appendEntries(whole, size)
	options.Prefix = &remotePrefix{source: whole}
	options.OnDamage = func(number uint64, cause error) { t.Errorf("segment %d is damaged: %v", number, cause) }
	partial, err := Open(fs, "partial", nil, options)
	require.NoError(t, err)
	skipTo := func(end uint64) {
		root, err := whole.GetRootAt(ctx, end)
		require.NoError(t, err)
		empty := Range{Start: partial.GetSize()}
		empty.Proof, err = whole.ProveRange(ctx, empty.Start, empty.Start, end)
		require.NoError(t, err)
		require.NoError(t, partial.AppendAndSkip(empty, end, root))
	}
	appendEntries(partial, gapStart)
	skipTo(20)
	sealedCount := partial.active.number
	for _, end := range []uint64{31, 32, 70} {
		flush := partial.BeginFlush()
		require.NoError(t, flush.Commit())
		skipTo(end)
		require.NoError(t, partial.Close())
		partial, err = Open(fs, "partial", flush.Mark, options)
		require.NoError(t, err)
		skipTo(end)
	}
	require.Equal(t, sealedCount, partial.active.number)
	require.Len(t, partial.listGaps(), 1)
	appendEntries(partial, size)
	for index := range uint64(size) {
		requireEntryAndProof(t, whole, partial, index, size)
	}
	require.NoError(t, partial.Close())
}
