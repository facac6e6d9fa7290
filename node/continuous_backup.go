package node

import (
	"context"
	"fmt"
	"math"
	"path/filepath"
	"time"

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

// openContinuousBackup must be called before the company log is opened.
func (n *node) openContinuousBackup() {
	if archive := &n.Config.Archive; archive.URL != "" && !archive.DisableBackup {
		n.maintenance.uploader = &continuous.Uploader{
			Repository: continuous.NewRepository(n.Archives, n.Secret), Source: n.stateMachine, Logger: n.Logger,
			BaseInterval: archive.GetBaseBackupInterval(), Retention: archive.GetBackupRetention(),
			FS: n.FS, ProgressFile: filepath.Join(n.GetLogDirectory(), "backup-progress.json"),
			EncodeRevocations: n.revocations.Encode,
		}
		n.maintenance.uploader.Repository.LogAccess = n.logLedgerCopy
	}
}

func (n *node) startContinuousBackup() {
	if uploader := n.maintenance.uploader; uploader != nil {
		uploader.Log = n.log
		n.group.Go(func() error {
			uploader.Run(n.ctx)
			return nil
		})
	}
}

func (n *node) uploadLastEntries() {
	if uploader := n.maintenance.uploader; uploader != nil {
		ctx, cancel := context.WithTimeout(n.ctx, lastUploadTimeout)
		defer cancel()
		uploader.UploadLastEntries(ctx)
	}
}

// getLogRetention implements companylog.Options.GetRetention. Followers retain the log too, since each may lead next.
// The retained log never exceeds the remaining space above the disk's reserve, so it makes no node refuse writes.
func (n *node) getLogRetention() companylog.Retention {
	if n.maintenance.uploader == nil {
		return companylog.Retention{Index: math.MaxUint64}
	}
	retention := companylog.Retention{Index: n.maintenance.uploader.GetArchivedIndex(), MaxBytes: maxUnarchivedLogBytes}
	if spareBytes := n.disks.spareBytes.Load(); spareBytes != nil {
		retention.MaxBytes = min(retention.MaxBytes, *spareBytes)
	}
	return retention
}

// newStateRebuilder returns the catchup.Target.RebuildState of the node.
func (n *node) newStateRebuilder() storage.RebuildFunc {
	options := n.GetReplicaOptions("", storage.Options{})
	if n.maintenance.uploader == nil {
		return options.RebuildState
	}
	rebuilder := &continuous.Rebuilder{Repository: n.maintenance.uploader.Repository, Destination: continuous.Destination{
		FS: n.FS, Directory: filepath.Join(n.Config.DataDirectory, "archive-replay"+durable.TemporarySuffix),
		Storage: n.GetStorageOptions(), Replica: options, Logger: n.Logger,
	}}
	_ = n.FS.RemoveAll(rebuilder.Destination.Directory) // A killed rebuild leaves it, and the next reports a failure.
	return rebuilder.RebuildState
}

func (n *node) getBackupStatus() *nerovav1.BackupStatus {
	if n.maintenance.uploader == nil {
		return nil
	}
	current := n.maintenance.uploader.GetStatus()
	status := &nerovav1.BackupStatus{LagSeconds: current.Lag.Round(time.Millisecond).Seconds()}
	if !current.BaseTime.IsZero() {
		status.BaseTime = timestamppb.New(current.BaseTime)
	}
	return status
}

func (n *node) listBackupProblems() []string {
	if n.maintenance.uploader == nil {
		return nil
	}
	current := n.maintenance.uploader.GetStatus()
	problem := fmt.Sprintf("continuous backup: the archive lags by %s", current.Lag.Round(time.Second))
	switch {
	case current.Err != nil:
		return []string{problem + ": " + current.Err.Error()}
	case current.Lag > maxBackupLag:
		return []string{problem}
	}
	return nil
}

func (n *node) collectBackupMetrics(sink monitor.Sink) {
	var current continuous.Status
	if n.maintenance.uploader != nil {
		current = n.maintenance.uploader.GetStatus()
	}
	sink.AddFlag("backup_enabled", "Whether the node has a continuous backup.", n.maintenance.uploader != nil)
	sink.AddGauge("backup_lag_seconds", "Age of the oldest committed write that a restore from the archive would lack.",
		current.Lag.Seconds())
	sink.AddFlag("backup_failing", "Whether the last log upload, base backup or deletion of expired backups failed.",
		current.Err != nil)
}
