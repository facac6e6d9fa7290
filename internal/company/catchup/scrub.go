package catchup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/background"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

const scrubInterval = time.Minute

// RunScrubber looks for damage in the storage of node until ctx ends. The damage goes to
// storage.Options.OnSegmentDamage or Storage.Err. While isServing returns true, it also removes the discarded storages
// that the node has replaced. Before that, one that is unreadable for a moment could pass for an empty one.
func RunScrubber(ctx context.Context, node Source, isServing func() bool, logger *slog.Logger) {
	runScrubRounds(ctx, logger, func(round uint64) error {
		return node.UseStorage(ctx, func(ctx context.Context, opened *storage.Storage) (err error) {
			if isServing() {
				err = opened.RemoveDiscardedPaced(ctx, background.Meter{Context: ctx, Budget: opened.GetBudget()})
			}
			err = errors.Join(err, scrubStorage(ctx, opened, round))
			return cmp.Or(ctx.Err(), err)
		})
	})
}

// RunChainScrubber is RunScrubber for the chain that getChain returns, which may be nil.
func RunChainScrubber(
	ctx context.Context, getChain func() *chain.Chain, budget *background.Budget, logger *slog.Logger,
) {
	runScrubRounds(ctx, logger, func(round uint64) error {
		if target := getChain(); target != nil {
			return scrubChain(ctx, target, round, background.Meter{Context: ctx, Budget: budget})
		}
		return nil
	})
}

func runScrubRounds(ctx context.Context, logger *slog.Logger, scrub func(round uint64) error) {
	// The first round and its time are random, so that frequent restarts do not keep the check on the same files, and
	// nodes that started together do not read at once.
	round := uint64(rand.Uint32())
	for timing.Sleep(ctx, rand.N(scrubInterval)); ctx.Err() == nil; timing.Sleep(ctx, scrubInterval) {
		round++
		// The installation of a copy cancels a round.
		if err := scrub(round); err != nil && !errors.Is(err, context.Canceled) && ctx.Err() == nil {
			logger.Warn("the background check of the storage failed", "error", err)
		}
	}
}

// scrubStorage checks one state file, and one segment of one of the chains.
func scrubStorage(ctx context.Context, opened *storage.Storage, round uint64) error {
	output := background.Meter{Context: ctx, Budget: opened.GetBudget()}
	stateErr := opened.CheckStateFile(round, output)
	return errors.Join(stateErr, scrubChain(ctx, opened.GetChain(storage.ChainIDs[round%2]), round/2, output))
}

func scrubChain(ctx context.Context, target *chain.Chain, round uint64, output io.Writer) error {
	sealedCount := target.GetDurableSegmentCount()
	sizes, err := target.ListLocalSegments()
	if err != nil {
		return err
	}
	numbers := append(slices.Sorted(maps.Keys(sizes)), sealedCount)
	err = target.CheckSegment(ctx, numbers[round%uint64(len(numbers))], output)
	if sealedCount > 0 {
		err = errors.Join(err, target.CheckSegmentExists(ctx, round%sealedCount))
	}
	checkMissingSegments(ctx, target, sealedCount, sizes)
	return err
}

// checkMissingSegments takes the local segments. Archiving removes the oldest, so it looks for deleted files from the
// newest segment on, until it finds an archived one that follows no local one.
func checkMissingSegments(ctx context.Context, target *chain.Chain, sealedCount uint64, sizes map[uint64]int64) {
	damagedCount := 0
	for end := sealedCount; end > 0 && damagedCount < maxDamagedCount && ctx.Err() == nil; end-- {
		if _, isLocal := sizes[end-1]; isLocal {
			continue
		}
		if errors.Is(target.CheckSegmentExists(ctx, end-1), storage.ErrDamaged) {
			damagedCount++
		} else if _, followsLocal := sizes[end-2]; !followsLocal {
			break
		}
	}
}
