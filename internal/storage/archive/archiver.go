package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

const (
	checkInterval = 2 * time.Second
	// maxRetryInterval caps the back-off while the store is down.
	maxRetryInterval = time.Minute
	// These limit what one pass fetches for a node that has skipped the archived segments.
	maxRestoredSegmentCount = 4
	maxIndexedSegmentCount  = 64
)

// Archiver uploads the sealed segments, and keeps the newest on the node's disk, up to a size limit.
// It runs apart from the write path, so a store that is down costs only disk space.
type Archiver struct {
	// Archives holds each chain's archive, by storage.ChainID.
	Archives [len(storage.ChainIDs)]*Archive
	// LocalBytes limits the sealed segments of both chains together.
	LocalBytes int64
	// UseStorage calls use with the open storage.
	UseStorage func(ctx context.Context, use storage.UseFunc) error
	Logger     *slog.Logger

	// uploadedCounts holds, for each chain, the number of leading segments that need no upload.
	uploadedCounts [len(storage.ChainIDs)]uint64
	// damagedNumbers holds, for each chain, the exceptions from uploadedCounts.
	damagedNumbers [len(storage.ChainIDs)][]uint64
	// indexed holds, for each chain, a range of segments whose edges have been requested.
	indexed [len(storage.ChainIDs)]struct{ start, end uint64 }
	failure atomic.Pointer[error]
}

// Err returns why the last pass failed, or nil. It is safe for concurrent use.
func (a *Archiver) Err() error {
	if err := a.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// Run calls MoveSegments after each flush that sealed a segment, and retries
// after a failure, until ctx ends. Meanwhile it calls FetchRecent.
func (a *Archiver) Run(ctx context.Context) {
	var settledCount uint64
	hasMoreToFetch := true
	for interval := checkInterval; ; {
		if timing.Sleep(ctx, interval); ctx.Err() != nil {
			return
		}
		var sealedCount uint64
		err := a.UseStorage(ctx, func(_ context.Context, opened *storage.Storage) error {
			sealedCount = opened.Private.GetDurableSegmentCount() + opened.Shared.GetDurableSegmentCount()
			return nil
		})
		if err == nil && sealedCount != settledCount {
			err, hasMoreToFetch = a.MoveSegments(ctx), true
		}
		if err != nil && ctx.Err() == nil {
			interval = min(2*interval, maxRetryInterval)
			a.failure.Store(&err)
			a.Logger.Warn("archiving failed; segments stay on the local disk", "error", err, "retry_seconds", interval.Seconds())
			continue
		}
		settledCount, interval = sealedCount, checkInterval
		a.failure.Store(nil)
		hasMoreToFetch = hasMoreToFetch && a.FetchRecent(ctx)
	}
}

// localSegments lists one chain's sealed segments on the local disk.
type localSegments struct {
	id         storage.ChainID
	chain      *chain.Chain
	numbers    []uint64
	sizes      map[uint64]int64
	totalBytes int64
}

// getFirstNumber returns the number of the oldest local segment, which may be the active one.
func (l *localSegments) getFirstNumber() uint64 {
	if len(l.numbers) == 0 {
		return l.chain.GetDurableSegmentCount()
	}
	return l.numbers[0]
}

// useLocalSegments calls use with the segments of both chains.
func (a *Archiver) useLocalSegments(ctx context.Context, use func(context.Context, []*localSegments) error) error {
	return a.UseStorage(ctx, func(ctx context.Context, opened *storage.Storage) error {
		var chains []*localSegments
		for _, id := range storage.ChainIDs {
			sizes, err := opened.GetChain(id).ListLocalSegments()
			if err != nil {
				return err
			}
			local := &localSegments{id: id, chain: opened.GetChain(id), numbers: slices.Sorted(maps.Keys(sizes)), sizes: sizes}
			for _, size := range sizes {
				local.totalBytes += size
			}
			chains = append(chains, local)
		}
		return use(ctx, chains)
	})
}

func compareTotalBytes(a, b *localSegments) int { return cmp.Compare(a.totalBytes, b.totalBytes) }

// MoveSegments archives segments until the rest fit in LocalBytes. It takes the
// oldest one of the chain that uses more space. It then uploads the rest, so that
// a new node need not copy them. A damaged segment stays local, beyond that limit.
// It causes an error, but does not stop the later ones.
func (a *Archiver) MoveSegments(ctx context.Context) error {
	return a.useLocalSegments(ctx, func(ctx context.Context, chains []*localSegments) (damageErr error) {
		for chains[0].totalBytes+chains[1].totalBytes > a.LocalBytes {
			err := a.moveOldestSegment(ctx, slices.MaxFunc(chains, compareTotalBytes))
			if err != nil && !errors.Is(err, ErrSourceDamaged) {
				return err
			}
			damageErr = cmp.Or(damageErr, err)
		}
		return errors.Join(damageErr, a.uploadSegments(ctx, chains[0]), a.uploadSegments(ctx, chains[1]))
	})
}

// moveOldestSegment removes that segment from local even if it fails.
func (a *Archiver) moveOldestSegment(ctx context.Context, local *localSegments) error {
	number := local.numbers[0]
	local.numbers, local.totalBytes = local.numbers[1:], local.totalBytes-local.sizes[number]
	if err := local.archiveSegment(ctx, number, a.Archives[local.id].moveSegment); err != nil {
		return err
	}
	a.Logger.Info("archived a segment", "chain", local.id.String(), "segment", number, "bytes", local.sizes[number])
	return nil
}

func (a *Archiver) uploadSegments(ctx context.Context, local *localSegments) (damageErr error) {
	uploadedCount, damagedNumbers := &a.uploadedCounts[local.id], &a.damagedNumbers[local.id]
	for _, number := range local.numbers {
		if number < *uploadedCount && !slices.Contains(*damagedNumbers, number) {
			continue
		}
		err := local.archiveSegment(ctx, number, a.Archives[local.id].CopySegment)
		if err != nil && !errors.Is(err, ErrSourceDamaged) {
			return err
		}
		*damagedNumbers = slices.DeleteFunc(*damagedNumbers, func(other uint64) bool { return other == number })
		if err != nil {
			*damagedNumbers, damageErr = append(*damagedNumbers, number), cmp.Or(damageErr, err)
		}
		*uploadedCount = max(*uploadedCount, number+1)
	}
	return damageErr
}

// archiveSegment calls archive for a segment. A missing predecessor is reported as damage, repaired, and archived by a
// later pass. It does not stop this one, because the disk would fill up if no node has the predecessor.
func (l *localSegments) archiveSegment(
	ctx context.Context, number uint64, archive func(context.Context, *chain.Chain, chain.Segment) error,
) error {
	segment, err := l.chain.GetSegment(number)
	if err == nil && number > 0 {
		if previousErr := l.chain.CheckSegmentExists(ctx, number-1); !errors.Is(previousErr, chain.ErrDamaged) {
			err = previousErr
		}
	}
	if err == nil {
		err = archive(ctx, l.chain, segment)
	}
	if err != nil {
		return fmt.Errorf("archive segment %d of the %s chain: %w", number, l.id, err)
	}
	return nil
}
