package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// maxCheckInterval is how often the leader lists the whole repository, and so finds a deleted object.
	maxCheckInterval = time.Hour
	// maxRetryInterval caps the back-off of a failed base backup.
	maxRetryInterval = time.Minute
	// minLogBytesPerBase of log, or as many as the state has, call for an early base backup. That bounds the replay of a
	// restore, and the early base backups of a large ledger upload no more than its log does.
	minLogBytesPerBase = 4 << 30
)

// maintainBases takes base backups and prunes while this node leads.
func (u *Uploader) maintainBases(ctx context.Context) {
	var checkedTerm uint64
	var checkedGapCount int
	var nextTime time.Time
	for retryInterval := uploadInterval; timing.Sleep(ctx, tickInterval); {
		status, state := u.Log.Status(), u.getState()
		if state.logErr != nil && state.baseErr != nil {
			nextTime, retryInterval = time.Time{}, uploadInterval // The end of an outage also ends the back-off.
		}
		isDue := status.Term != checkedTerm || state.gapCount != checkedGapCount || !time.Now().Before(nextTime)
		if !isDue || status.Role != companylog.RoleLeader || !state.isUploading || state.logErr != nil ||
			state.archived.index == 0 {
			continue
		}
		checkedTerm, checkedGapCount = status.Term, state.gapCount
		err := u.maintainRepository(ctx, state)
		u.updateState(func(s *uploaderState) { s.baseErr = err })
		if err == nil {
			nextTime, retryInterval = time.Now().Add(min(u.BaseInterval, maxCheckInterval)), uploadInterval
		} else if ctx.Err() == nil {
			u.Logger.Warn("a base backup has failed", "error", err, "retry_seconds", retryInterval.Seconds())
			nextTime, retryInterval = time.Now().Add(retryInterval), min(2*retryInterval, maxRetryInterval)
		}
	}
}

// maintainRepository takes a base backup if one is due, and then prunes. A base backup outlasts the leadership, so
// that frequent elections cannot prevent it.
func (u *Uploader) maintainRepository(ctx context.Context, state uploaderState) error {
	c, err := u.Repository.loadCatalog(ctx)
	if err != nil {
		return err
	}
	current := c.getTimeline(state.archived)
	base, baseBytes, err := u.findCompleteBase(ctx, current)
	if err != nil {
		return err
	}
	recordBase := func(s *uploaderState) {
		if base.time.IsZero() {
			s.baseTime, s.gapTime = time.Time{}, cmp.Or(s.gapTime, c.getGapTime())
		} else if s.gapCount == state.gapCount {
			s.baseTime, s.gapTime = base.time, time.Time{}
		}
	}
	u.updateState(recordBase)
	if base.point != state.archived &&
		(time.Since(base.time).Abs() >= u.BaseInterval || u.logByteCount.Load() >= max(minLogBytesPerBase, baseBytes)) {
		if base, err = u.createBase(ctx); err != nil {
			return fmt.Errorf("take a base backup: %w", err)
		}
		u.updateState(recordBase)
		c.bases, c.addedBase = append(c.bases, base), base // It may share a file with an expired one.
		defer u.scrubSegments(ctx, base.time)              // After the pruning, whose catalog would otherwise be stale.
	}
	if u.Log.Status().Role == companylog.RoleLeader {
		if err = u.Repository.pruneObjects(ctx, c, current, u.Retention); err != nil && ctx.Err() == nil {
			err = fmt.Errorf("delete expired backups: %w", err)
			u.Logger.Warn("the archive keeps expired backups", "error", err)
		}
		u.updateState(func(s *uploaderState) { s.pruneErr = err })
	}
	return nil
}

// findCompleteBase returns the newest base backup of timeline and the size of its files, or zero values if there is
// none or it lacks an object.
func (u *Uploader) findCompleteBase(ctx context.Context, timeline Timeline) (_ baseBackup, byteCount int64, _ error) {
	if len(timeline.bases) == 0 {
		return baseBackup{}, 0, nil
	}
	base := timeline.bases[len(timeline.bases)-1]
	manifest, err := u.Repository.readManifest(ctx, base)
	if err != nil {
		return baseBackup{}, 0, ignoreCorruption(err)
	}
	files := u.Repository.listFiles(manifest)
	if parts, err := u.Repository.listParts(ctx); err != nil || !parts.containsFiles(files...) {
		return baseBackup{}, 0, err
	}
	for _, file := range files {
		byteCount += file.size
	}
	return base, byteCount, nil
}

func (u *Uploader) createBase(ctx context.Context) (baseBackup, error) {
	snapshot, err := u.Source.CreateSnapshot(ctx, 0, true)
	if err != nil {
		return baseBackup{}, err
	}
	defer snapshot.Close()
	flushed, isKnown := u.getCommittedPoint(replica.GetFlushedIndex(snapshot.Manifest))
	if !isKnown {
		return baseBackup{}, errors.New("the log was trimmed beyond the snapshot")
	}
	base, logByteCount := baseBackup{flushed, time.Now().UTC().Truncate(time.Millisecond)}, u.logByteCount.Load()
	err = u.Repository.uploadBase(ctx, base, u.Source, snapshot, u.EncodeRevocations())
	u.Repository.reportAccess(catchup.Access{Operation: "UploadBaseBackup", Resource: base.getName()}, err)
	if err != nil {
		return baseBackup{}, err
	}
	u.logByteCount.Add(-logByteCount)
	u.Logger.Info("took a base backup", "index", flushed.index, "seconds", time.Since(base.time).Seconds())
	return base, nil
}
