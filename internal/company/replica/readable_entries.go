package replica

import (
	"cmp"
	"context"
	"sort"

	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// visitReadableEntries is chain.Chain.Read up to the end of source, but passes over each unreadable block or segment.
// It returns only an error of visit or of ctx.
func visitReadableEntries(
	ctx context.Context, source *chain.Chain, next uint64, visit func(index uint64, data []byte) error,
) (hasGap bool, visitErr error) {
	for size := source.GetSize(); next < size && cmp.Or(visitErr, ctx.Err()) == nil; {
		err := source.Read(ctx, next, size, func(index uint64, data []byte) error {
			next, visitErr = index+1, visit(index, data)
			return visitErr
		})
		if err != nil && visitErr == nil {
			hasGap, next = true, findUnreadableEnd(ctx, source, next)
		}
	}
	return hasGap, cmp.Or(visitErr, ctx.Err())
}

// findUnreadableEnd returns an index after index, at which a read has failed.
func findUnreadableEnd(ctx context.Context, source *chain.Chain, index uint64) uint64 {
	if end, err := source.FindDamageEnd(ctx, index); err == nil && end > index {
		return end
	}
	// The archive may be unreachable, so this is the end of the segment.
	number := sort.Search(int(source.GetDurableSegmentCount()), func(number int) bool {
		segment, err := source.GetSegment(uint64(number))
		return err != nil || segment.End > index
	})
	if segment, err := source.GetSegment(uint64(number)); err == nil && segment.End > index {
		return segment.End
	}
	return source.GetSize()
}
