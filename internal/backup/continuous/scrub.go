package continuous

import (
	"cmp"
	"context"
	"fmt"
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
			err = cmp.Or(err, u.scrubChain(ctx, id, opened.GetChain(id)))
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
