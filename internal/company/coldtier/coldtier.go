// Package coldtier schedules a node's work on the cold tier. The leader exports and merges tables and deletes the
// unused ones, and every node caches their summaries and purges its own disk.
package coldtier

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
)

const (
	stepInterval     = 250 * time.Millisecond
	maxRetryInterval = 8 * time.Second
	commitTimeout    = 5 * time.Second
)

// Options are what a Tier reads and calls.
type Options struct {
	Replica    *replica.Replica
	Service    *service.Service
	UseStorage func(context.Context, storage.UseFunc) error
	// Flush makes the applied log entries durable.
	Flush func(context.Context) error
	// ConfirmState returns nil once other nodes are known to have the same ledger, since all will rely on an export.
	ConfirmState func(context.Context) error
	// HaveAllNodesAnArchive reports whether every member is connected, and can read the tables.
	HaveAllNodesAnArchive func() bool
	// FindOldestBackupTime, unless nil, returns a time by the store's clock that precedes the state of every retained
	// base backup.
	FindOldestBackupTime func(context.Context) (time.Time, error)

	ExportInterval time.Duration
	// MinLocalBytes is the size of the indexes from which the tier starts.
	MinLocalBytes int64
	// Retention is how long an unused object stays at least.
	Retention time.Duration
	Logger    *slog.Logger
}

// Tier runs the work. Its methods are safe for concurrent use.
type Tier struct {
	Options
	failure    atomic.Pointer[error]
	purgedSize atomic.Uint64
	// store is that of maintainer, or nil.
	store atomic.Pointer[cold.Store]

	// Only Run uses the rest.
	maintainer *cold.Maintainer
	// proposed has been uploaded, and may still have to be committed.
	proposed *cold.Head
	// idleTime is when an export last found nothing to do.
	idleTime        time.Time
	isCollectionDue bool
}

// Err returns the failure of the last step, or nil.
func (t *Tier) Err() error {
	if err := t.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// GetPurgedSize returns the number of private entries whose records the node has purged from its state.
func (t *Tier) GetPurgedSize() uint64 { return t.purgedSize.Load() }

// LacksFilters is cold.Store.LacksFilters.
func (t *Tier) LacksFilters() bool {
	store := t.store.Load()
	return store != nil && store.LacksFilters()
}

// Run works until ctx ends.
func (t *Tier) Run(ctx context.Context) error {
	for interval := stepInterval; timing.Sleep(ctx, interval); {
		err := t.runStep(ctx)
		if err == nil || ctx.Err() != nil || errors.Is(err, context.Canceled) || errors.Is(err, replica.ErrClosed) {
			interval = stepInterval
			t.failure.Store(nil)
			continue
		}
		interval = min(2*interval, maxRetryInterval)
		if t.failure.Swap(&err) == nil {
			t.Logger.Warn("archiving the indexes failed, and will be retried; their rows stay on the local disk", "error", err)
		}
	}
	return nil
}

func (t *Tier) useMaintainer(ctx context.Context, use storage.UseFunc) error {
	return t.UseStorage(ctx, func(ctx context.Context, opened *storage.Storage) error {
		if t.maintainer == nil || t.maintainer.Store != opened.Cold {
			t.maintainer, t.proposed = t.Replica.NewColdMaintainer(opened), nil
			t.store.Store(opened.Cold)
		}
		return use(ctx, opened)
	})
}

func (t *Tier) runStep(ctx context.Context) error {
	if t.Service.CheckAvailable() != nil {
		return nil
	}
	var isExportDue, needsFlush bool
	err := t.useMaintainer(ctx, func(_ context.Context, opened *storage.Storage) error {
		head, durable := opened.Cold.GetHead(), opened.Cold.GetDurableHead()
		if t.proposed != nil && (t.proposed.Sequence != head.Sequence+1 || !t.Service.IsLeader()) {
			t.proposed = nil
		}
		isExportDue = t.proposed == nil && t.Service.IsLeader() && t.isExportDue(head)
		needsFlush = isExportDue || head.ExportID != durable.ExportID
		return nil
	})
	if err == nil && needsFlush {
		err = t.Flush(ctx)
	}
	if err != nil {
		return err
	}
	return t.useMaintainer(ctx, func(ctx context.Context, opened *storage.Storage) error {
		diskErr := t.maintainer.UpdateDisk(ctx)
		t.purgedSize.Store(t.maintainer.GetPurgedLimit(cold.Records))
		// The next export lets a purge keep fewer rows.
		if diskErr != nil && !errors.Is(diskErr, lsm.ErrNoDiskSpace) || !t.Service.IsLeader() {
			return diskErr
		}
		return cmp.Or(t.runLeaderStep(ctx, opened, isExportDue), diskErr)
	})
}

// isExportDue is true at once if a wrong clock has dated the last export.
func (t *Tier) isExportDue(head *cold.Head) bool {
	if !head.IsEnabled() {
		return t.maintainer.GetLocalBytes() >= t.MinLocalBytes && t.Replica.CanStartColdTier() && t.HaveAllNodesAnArchive()
	}
	return time.Since(time.UnixMilli(head.ExportTime)).Abs() >= t.ExportInterval &&
		time.Since(t.idleTime) >= t.ExportInterval
}

func (t *Tier) runLeaderStep(ctx context.Context, opened *storage.Storage, isExportDue bool) (err error) {
	if isExportDue {
		err = t.exportRows(ctx, opened)
	}
	if err == nil && t.proposed != nil {
		err = t.commitHead(ctx, opened.Cold, t.proposed)
	}
	// Exports can be due all the time, so a merge follows one at once.
	if err == nil {
		t.proposed, err = t.maintainer.MergeRuns(ctx)
	}
	if err == nil && t.proposed != nil {
		err = t.commitHead(ctx, opened.Cold, t.proposed)
	}
	if err == nil && t.isCollectionDue {
		t.isCollectionDue = false
		err = cmp.Or(t.collectGarbage(ctx), t.maintainer.CheckRandomTable(ctx))
	}
	return err
}

func (t *Tier) exportRows(ctx context.Context, opened *storage.Storage) error {
	startTime := time.Now()
	err := opened.RecordIndex.StoreFlushedWrites(ctx)
	if err == nil {
		t.proposed, err = t.maintainer.ExportRows(ctx, startTime)
	}
	if t.isCollectionDue = err == nil; t.proposed != nil {
		t.Logger.Info("archived the old rows of the indexes", "private_entries", t.proposed.Boundaries[cold.Records].End,
			"seconds", time.Since(startTime).Seconds())
	} else if err == nil {
		t.idleTime = startTime
	}
	return err
}

// commitHead returns nil once the node has applied head, or another one with its sequence.
func (t *Tier) commitHead(ctx context.Context, store *cold.Store, head *cold.Head) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	err := t.ConfirmState(ctx)
	if err == nil {
		err = t.Service.ProposeColdHead(head)
	}
	if err == nil {
		isApplied := func(*replica.Progress) bool { return store.GetHead().Sequence >= head.Sequence }
		_, err = t.Service.WaitForProgress(ctx, isApplied)
	}
	return err
}

func (t *Tier) collectGarbage(ctx context.Context) (err error) {
	backupTime := time.Now()
	if t.FindOldestBackupTime != nil {
		if backupTime, err = t.FindOldestBackupTime(ctx); err != nil {
			return err
		}
	}
	deletedCount, err := t.maintainer.CollectGarbage(ctx, func(lastUploadTime time.Time) time.Time {
		// The last upload bounds the present time, so that no single fast clock deletes an object early.
		return getEarlierTime(getEarlierTime(time.Now(), lastUploadTime).Add(-t.Retention), backupTime)
	})
	if deletedCount > 0 && err == nil {
		t.Logger.Info("deleted archived tables that no backup needs", "objects", deletedCount)
	}
	return err
}

func getEarlierTime(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

// RepairObject writes a damaged object again from the chains, and commits the revision. Its calls must not overlap.
func (t *Tier) RepairObject(ctx context.Context, opened *storage.Storage, name string) error {
	revision, err := t.Replica.NewColdMaintainer(opened).ReviseObject(ctx, name)
	for revision != nil && err == nil {
		var head *cold.Head
		if head, err = revision.BuildHead(ctx, opened.Cold.GetHead()); head == nil {
			break
		}
		err = t.commitHead(ctx, opened.Cold, head)
	}
	return err
}
