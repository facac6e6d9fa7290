package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sort"

	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// visitReadableEntries is chain.Chain.Read up to the end of source, but passes over each unreadable block or segment.
// visitErr is only an error of visit or of ctx. gapErr is why it has passed over an entry, and an outage if any was.
func visitReadableEntries(
	ctx context.Context, source *chain.Chain, next uint64, visit func(index uint64, data []byte) error,
) (gapErr, visitErr error) {
	for size := source.GetSize(); next < size && cmp.Or(visitErr, ctx.Err()) == nil; {
		err := source.Read(ctx, next, size, func(index uint64, data []byte) error {
			next, visitErr = index+1, visit(index, data)
			return visitErr
		})
		if err != nil && visitErr == nil {
			if next = findUnreadableEnd(ctx, source, next); ignoreMissingEntries(gapErr) == nil {
				gapErr = err
			}
		}
	}
	return gapErr, cmp.Or(visitErr, ctx.Err())
}

// ignoreMissingEntries returns nil if err says that the ledger lacks the entries, as opposed to an outage.
func ignoreMissingEntries(err error) error {
	if errors.Is(err, chain.ErrDamaged) || errors.Is(err, chain.ErrPrefixUnavailable) {
		return nil
	}
	return err
}

// checkGapIsPermanent takes a gapErr of visitReadableEntries, and returns nil if a restore may do without the entries.
func (o *Options) checkGapIsPermanent(gapErr error) error {
	if ignoreMissingEntries(gapErr) == nil || o.AcceptsLostSegments {
		return nil
	}
	return fmt.Errorf("read the entries that show the lost request ids: %w; repeat the command, or pass "+
		"--accept-lost-segments if they are lost for good", gapErr)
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
