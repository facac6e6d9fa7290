package node

import (
	"context"
	"fmt"
	"math"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/backup/continuous"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/frontend/monitor"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage"
)

const (
	// maxUnarchivedLogBytes of applied log are kept during an outage of the archive. Beyond that, the archived log has
	// a gap up to a new base backup.
	maxUnarchivedLogBytes = 1 << 30
	// maxBackupLag is what a restore may lose. The status reports a greater lag as a problem.
	maxBackupLag = 5 * time.Second
	// lastUploadTimeout is how long a hung archive can delay a graceful stop.
	lastUploadTimeout = 2 * time.Second
)

// continuousBackup runs the uploader, and reports on it.
type continuousBackup struct {
	// uploader is nil without a continuous backup.
	uploader *continuous.Uploader
	// getSpareBytes returns the disk's free space above its reserve.
	getSpareBytes func() int64
}

// openContinuousBackup must be called before the company log is opened.
func (n *node) openContinuousBackup() {
	n.backup.getSpareBytes = n.disks.GetSpareBytes
	if archive := &n.Config.Archive; archive.URL != "" && !archive.DisableBackup {
		n.backup.uploader = &continuous.Uploader{
			Repository: continuous.NewRepository(n.Archives, n.Secret), Source: n.stateMachine, Logger: n.Logger,
			BaseInterval: archive.GetBaseBackupInterval(), Retention: archive.GetBackupRetention(),
			FS: n.FS, ProgressFile: filepath.Join(n.GetLogDirectory(), "backup-progress.json"),
			EncodeRevocations: n.revocations.Encode,
		}
		n.backup.uploader.Repository.LogAccess = n.logLedgerCopy
	}
}

// newStateRebuilder returns the catchup.Target.RebuildState of the node.
func (n *node) newStateRebuilder() storage.RebuildFunc {
	options := n.GetReplicaOptions("", storage.Options{})
	if n.backup.uploader == nil {
		return options.RebuildState
	}
	rebuilder := &continuous.Rebuilder{Repository: n.backup.uploader.Repository, Destination: continuous.Destination{
		FS: n.FS, Directory: filepath.Join(n.Config.DataDirectory, "archive-replay"+durable.TemporarySuffix),
		Storage: n.GetStorageOptions(), Replica: options, Logger: n.Logger,
	}}
	_ = n.FS.RemoveAll(rebuilder.Destination.Directory) // A killed rebuild leaves it, and the next reports a failure.
	return rebuilder.RebuildState
}

func (b *continuousBackup) startUploader(ctx context.Context, group *errgroup.Group, log *companylog.Log) {
	if b.uploader != nil {
		b.uploader.Log = log
		group.Go(func() error {
			b.uploader.Run(ctx)
			return nil
		})
	}
}

func (b *continuousBackup) uploadLastEntries(ctx context.Context) {
	if b.uploader != nil {
		ctx, cancel := context.WithTimeout(ctx, lastUploadTimeout)
		defer cancel()
		b.uploader.UploadLastEntries(ctx)
	}
}

// getLogRetention implements companylog.Options.GetRetention. Followers retain the log too, since each may lead next.
// The retained log never exceeds the remaining space above the disk's reserve, so it makes no node refuse writes.
func (b *continuousBackup) getLogRetention() companylog.Retention {
	if b.uploader == nil {
		return companylog.Retention{Index: math.MaxUint64}
	}
	return companylog.Retention{
		Index: b.uploader.GetArchivedIndex(), MaxBytes: min(maxUnarchivedLogBytes, b.getSpareBytes()),
	}
}

func (b *continuousBackup) getStatus() *nerovav1.BackupStatus {
	if b.uploader == nil {
		return nil
	}
	current := b.uploader.GetStatus()
	status := &nerovav1.BackupStatus{LagSeconds: current.Lag.Round(time.Millisecond).Seconds()}
	if !current.BaseTime.IsZero() {
		status.BaseTime = timestamppb.New(current.BaseTime)
	}
	return status
}

func (b *continuousBackup) listProblems() []string {
	if b.uploader == nil {
		return nil
	}
	current := b.uploader.GetStatus()
	problem := fmt.Sprintf("continuous backup: the archive lags by %s", current.Lag.Round(time.Second))
	switch {
	case current.Err != nil:
		return []string{problem + ": " + current.Err.Error()}
	case current.Lag > maxBackupLag:
		return []string{problem}
	}
	return nil
}

func (b *continuousBackup) collectMetrics(sink monitor.Sink) {
	var current continuous.Status
	if b.uploader != nil {
		current = b.uploader.GetStatus()
	}
	sink.AddFlag("backup_enabled", "Whether the node has a continuous backup.", b.uploader != nil)
	sink.AddGauge("backup_lag_seconds", "Age of the oldest committed write that a restore from the archive would lack.",
		current.Lag.Seconds())
	sink.AddFlag("backup_failing", "Whether the last log upload, base backup or deletion of expired backups failed.",
		current.Err != nil)
}
