package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/nerova-freight/ledger/internal/storage/chain"
)

const (
	// VerifiedSegmentCount is how many of a chain's newest archived segments CheckArchivedSegments reads.
	VerifiedSegmentCount = 16
	maxConcurrentChecks  = 8
)

// CheckArchivedSegments looks up each sealed segment that the closed storage in directory has left to the archive, and
// verifies the newest ones. A failure goes to options.OnLostSegment, or else is returned.
func CheckArchivedSegments(ctx context.Context, fs vfs.FS, directory string, options Options) error {
	opened, err := openDirectory(layout{fs: fs, directory: directory}, currentName, options)
	if err != nil {
		return err
	}
	return errors.Join(opened.checkArchivedSegments(ctx, options), opened.Close())
}

func (s *Storage) checkArchivedSegments(ctx context.Context, options Options) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentChecks)
	for _, id := range ChainIDs {
		source := s.GetChain(id)
		localSizes, err := source.ListLocalSegments()
		if err != nil {
			return errors.Join(err, group.Wait())
		}
		numbers := slices.DeleteFunc(source.ListSealedNumbers(), func(number uint64) bool {
			_, isLocal := localSizes[number]
			return isLocal
		})
		olderCount := max(len(numbers)-VerifiedSegmentCount, 0)
		checked := slices.Concat(source.ListUnconfirmedSegments(ctx, numbers[:olderCount]), numbers[olderCount:])
		for _, number := range slices.Backward(checked) {
			shouldRead := number >= numbers[olderCount]
			group.Go(func() error {
				err := checkArchivedSegment(ctx, options.Archives[id], source, number, shouldRead)
				if err == nil || ctx.Err() != nil {
					return ctx.Err()
				}
				if options.OnLostSegment == nil {
					return fmt.Errorf("segment %d of the %s chain: %w; --accept-lost-segments restores the other entries",
						number, id, err)
				}
				options.OnLostSegment(id, number, err)
				return nil
			})
		}
	}
	return group.Wait()
}

func checkArchivedSegment(
	ctx context.Context, archive chain.Archive, source *chain.Chain, number uint64, shouldRead bool,
) error {
	segment, err := source.GetSegment(number)
	switch {
	case err != nil:
		return err
	case archive == nil:
		return fmt.Errorf("%w: its file is missing, and no archive is configured", ErrDamaged)
	case shouldRead:
		return archive.VerifyCopy(ctx, source, segment)
	}
	return archive.FindSegment(ctx, segment)
}
