package archive

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

const (
	checkInterval = 2 * time.Second
	// maxRetryInterval caps the back-off while the store is down.
	maxRetryInterval = time.Minute
)

// Archiver keeps the sealed segments on a node's disk within a size limit. It
// runs apart from the write path, so a store that is down costs only disk space.
type Archiver struct {
	// Archives holds each chain's archive, by storage.ChainID.
	Archives [len(storage.ChainIDs)]*Archive
	// LocalBytes limits the sealed segments of both chains together.
	LocalBytes int64
	// UseStorage calls use with the open storage.
	UseStorage func(ctx context.Context, use func(*storage.Storage) error) error
	Logger     *slog.Logger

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
// after a failure, until ctx ends.
func (a *Archiver) Run(ctx context.Context) {
	var settledCount uint64
	for interval := checkInterval; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
		var sealedCount uint64
		err := a.UseStorage(ctx, func(opened *storage.Storage) error {
			sealedCount = opened.Private.GetDurableSegmentCount() + opened.Shared.GetDurableSegmentCount()
			return nil
		})
		if err == nil && sealedCount != settledCount {
			err = a.MoveSegments(ctx)
		}
		if err == nil || ctx.Err() != nil {
			settledCount, interval = sealedCount, checkInterval
			a.failure.Store(nil)
			continue
		}
		interval = min(2*interval, maxRetryInterval)
		a.failure.Store(&err)
		a.Logger.Warn("archiving failed; segments stay on the local disk", "error", err, "retry_seconds", interval.Seconds())
	}
}

// localSegments lists one chain's sealed segments on the local disk.
type localSegments struct {
	numbers    []uint64
	sizes      map[uint64]int64
	totalBytes int64
}

// MoveSegments archives segments until the rest fit in LocalBytes. It takes the
// oldest one of the chain that uses more space.
func (a *Archiver) MoveSegments(ctx context.Context) error {
	var local [len(storage.ChainIDs)]localSegments
	for _, id := range storage.ChainIDs {
		err := a.UseStorage(ctx, func(opened *storage.Storage) (err error) {
			local[id].sizes, err = opened.GetChain(id).ListLocalSegments()
			return err
		})
		if err != nil {
			return err
		}
		local[id].numbers = slices.Sorted(maps.Keys(local[id].sizes))
		for _, size := range local[id].sizes {
			local[id].totalBytes += size
		}
	}
	for local[storage.PrivateChain].totalBytes+local[storage.SharedChain].totalBytes > a.LocalBytes {
		id := storage.PrivateChain
		if local[storage.SharedChain].totalBytes > local[id].totalBytes {
			id = storage.SharedChain
		}
		number := local[id].numbers[0]
		err := a.UseStorage(ctx, func(opened *storage.Storage) error {
			if err := checkPredecessor(ctx, opened.GetChain(id), number); err != nil {
				return err
			}
			return a.Archives[id].MoveSegment(ctx, opened.GetChain(id), number)
		})
		if err != nil {
			return fmt.Errorf("archive segment %d of the %s chain: %w", number, id, err)
		}
		a.Logger.Info("archived a segment", "chain", id.String(), "segment", number, "bytes", local[id].sizes[number])
		local[id].numbers, local[id].totalBytes = local[id].numbers[1:], local[id].totalBytes-local[id].sizes[number]
	}
	return nil
}

// checkPredecessor upholds the rule that an archive with a segment has all
// earlier ones, on which a catching-up node relies. A missing predecessor is
// reported as damage, repaired, and archived by a later pass.
func checkPredecessor(ctx context.Context, source *chain.Chain, number uint64) error {
	if number == 0 {
		return nil
	}
	previous, err := source.GetSegment(number - 1)
	if err != nil {
		return err
	}
	file, err := source.OpenSegment(ctx, previous)
	if err != nil {
		return err
	}
	return file.Close()
}
