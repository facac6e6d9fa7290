// Package reviser completes the revisions of private segments that the company log has committed. Every node rewrites
// its own file. The leader replaces the archive's object, and the others wait for that, so any of them can take over.
package reviser

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"
	"weak"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/background"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

const (
	// The archive sends no event, so an incomplete revision is tried again at an interval that doubles.
	minRetryInterval = time.Second
	maxRetryInterval = 30 * time.Second
	// rewriteShare of the background budget is about 60 MiB/s.
	rewriteShare = 0.125
)

// Options are what a Reviser calls.
type Options struct {
	UseStorage func(context.Context, storage.UseFunc) error
	// Flush makes the applied log entries durable.
	Flush    func(context.Context) error
	IsLeader func() bool
	// Archive is that of the private chain, or nil.
	Archive *archive.Archive
	Logger  *slog.Logger
}

// Reviser does one node's part. Set its Options before Run.
type Reviser struct {
	Options
	wakeup  chan struct{}
	failure atomic.Pointer[error]
	// checkedChain is the last one that the archive's cache was compared with. Only CompleteRevisions uses it.
	checkedChain weak.Pointer[chain.Chain]
}

// New returns a Reviser whose ReportRevision can be called at once.
func New() *Reviser { return &Reviser{wakeup: make(chan struct{}, 1)} }

// ReportRevision is a storage.Options.OnRevision.
func (r *Reviser) ReportRevision() {
	select {
	case r.wakeup <- struct{}{}:
	default:
	}
}

// Err returns why the last pass failed, or nil. It is safe for concurrent use.
func (r *Reviser) Err() error {
	if err := r.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// Run calls CompleteRevisions after each ReportRevision, and repeats that until none is pending. It ends with ctx.
func (r *Reviser) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.wakeup:
		}
		for interval := minRetryInterval; ; interval = min(2*interval, maxRetryInterval) {
			isComplete, err := r.CompleteRevisions(ctx)
			if errors.Is(err, context.Canceled) || errors.Is(err, replica.ErrClosed) { // The node stops, or installs a copy.
				err = nil
			}
			if previous := r.failure.Swap(&err); err != nil && (previous == nil || *previous == nil) {
				r.Logger.Warn("revising a segment failed, and will be retried; its redacted entries are hidden", "error", err)
			}
			if isComplete || !timing.Sleep(ctx, interval) {
				break
			}
		}
	}
}

// CompleteRevisions makes one pass, and reports whether it has left no revision pending. The failure of one segment
// does not stop the others.
func (r *Reviser) CompleteRevisions(ctx context.Context) (isComplete bool, _ error) {
	var needsFlush bool
	err := r.UseStorage(ctx, func(_ context.Context, opened *storage.Storage) error {
		needsFlush = opened.Private.HasUnflushedRevisions()
		return nil
	})
	if err == nil && needsFlush {
		err = r.Flush(ctx)
	}
	if err != nil {
		return false, err
	}
	err = r.UseStorage(ctx, func(ctx context.Context, opened *storage.Storage) (failure error) {
		meter := background.Meter{Context: ctx, Budget: opened.GetBudget(), MinShare: rewriteShare}
		if r.Archive != nil && r.checkedChain.Value() != opened.Private {
			if failure = r.Archive.EraseOutdatedEdges(opened.Private); failure == nil {
				r.checkedChain = weak.Make(opened.Private)
			}
		}
		for _, segment := range opened.Private.ListPendingRevisions() {
			if err := r.completeRevision(ctx, opened.Private, segment, meter); err != nil && failure == nil {
				failure = fmt.Errorf("revise segment %d of the private chain: %w", segment.Number, err)
			}
		}
		isComplete = !opened.Private.HasPendingRevisions()
		return cmp.Or(ctx.Err(), failure)
	})
	return isComplete && err == nil, err
}

func (r *Reviser) completeRevision(
	ctx context.Context, target *chain.Chain, segment chain.Segment, meter background.Meter,
) error {
	stored, err := target.GetSegment(segment.Number)
	if err != nil {
		return err
	}
	if r.Archive != nil && stored.Revision.Number < segment.Revision.Number {
		if isPublished, err := r.publishRevision(ctx, target, segment, meter); err != nil || !isPublished {
			return err
		}
	}
	if err := target.CompleteRevision(ctx, segment, meter); err != nil {
		return err
	}
	r.Logger.Info("revised a segment", "segment", segment.Number, "revision", segment.Revision.Number)
	return nil
}

// publishRevision first rewrites the local file, which thus does not wait for the end of an outage of the archive.
func (r *Reviser) publishRevision(
	ctx context.Context, target *chain.Chain, segment chain.Segment, meter background.Meter,
) (isPublished bool, _ error) {
	if target.HasLocalSegment(segment.Number) {
		if _, err := target.RewriteSegment(ctx, segment.Number, meter); err != nil {
			return false, err
		}
	}
	if r.IsLeader() {
		return true, r.Archive.PublishRevision(ctx, target, segment)
	}
	return r.Archive.ConfirmRevision(ctx, target, segment)
}
