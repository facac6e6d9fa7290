package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// sampledSegmentCount is how many of a chain's older local segments a scrub selects at random.
const sampledSegmentCount = 16

// scrubSegments replaces corrupt archived copies of local segments, which every later base backup would share. It runs
// about once in each BaseInterval.
func (u *Uploader) scrubSegments(ctx context.Context) {
	startTime := time.Now()
	if startTime.Sub(u.getState().scrubTime) < u.BaseInterval*9/10 { // Base backups take different times.
		return
	}
	err := u.Source.UseStorage(ctx, func(ctx context.Context, opened *storage.Storage) (err error) {
		for _, id := range storage.ChainIDs {
			source := opened.GetChain(id)
			err = cmp.Or(err, u.scrubChain(ctx, id, source), u.findCorruptSegments(ctx, id, source))
		}
		return err
	})
	if err != nil && ctx.Err() == nil {
		u.Logger.Warn("an archived segment could not be verified or replaced", "error", err)
	}
	u.updateState(func(s *uploaderState) { s.scrubTime = startTime })
}

// scrubChain covers the segments that a restore reads, and a sample of the others. It returns the first failure.
func (u *Uploader) scrubChain(ctx context.Context, id storage.ChainID, source *chain.Chain) error {
	localSizes, failure := source.ListLocalSegments()
	numbers := slices.Sorted(maps.Keys(localSizes))
	olderCount := max(len(numbers)-storage.VerifiedSegmentCount, 0)
	rand.Shuffle(olderCount, func(i, j int) { numbers[i], numbers[j] = numbers[j], numbers[i] })
	for _, number := range numbers[max(olderCount-sampledSegmentCount, 0):] {
		segment, err := source.GetSegment(number)
		if err == nil {
			err = u.Repository.segments[id].ReplaceCorruptCopy(ctx, source, segment)
		}
		if err != nil {
			failure = cmp.Or(failure, fmt.Errorf("segment %d of the %s chain: %w", number, id, err))
		}
	}
	return failure
}

// findCorruptSegments reads the segments that a restore reads, and that only the archive has. The chain reports a
// corrupt one to the node, which copies it from other nodes or companies for replaceCorruptSegments.
func (u *Uploader) findCorruptSegments(ctx context.Context, id storage.ChainID, source *chain.Chain) error {
	localSizes, err := source.ListLocalSegments()
	var corrupt []chain.Segment
	end := source.GetDurableSegmentCount()
	for number := end - min(end, storage.VerifiedSegmentCount); number < end && err == nil; number++ {
		if _, isLocal := localSizes[number]; isLocal {
			continue
		}
		if err = source.CheckStoredSegment(ctx, number, io.Discard); errors.Is(err, storage.ErrDamaged) {
			var segment chain.Segment
			if segment, err = source.GetSegment(number); err == nil {
				corrupt = append(corrupt, segment)
			}
		}
	}
	u.corruptSegments[id] = corrupt
	return err
}

// replaceCorruptSegments uploads those of the last scrub that this node has obtained since.
func (u *Uploader) replaceCorruptSegments(ctx context.Context) {
	for _, id := range storage.ChainIDs {
		if len(u.corruptSegments[id]) == 0 {
			continue
		}
		// The next probe repeats a failure.
		_ = u.Source.UseStorage(ctx, func(ctx context.Context, opened *storage.Storage) error {
			source := opened.GetChain(id)
			localSizes, err := source.ListLocalSegments()
			u.corruptSegments[id] = slices.DeleteFunc(u.corruptSegments[id], func(segment chain.Segment) bool {
				return localSizes[segment.Number] > 0 && u.Repository.segments[id].ReplaceCorruptCopy(ctx, source, segment) == nil
			})
			return err
		})
	}
}
