package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage"
)

const (
	// maxCheckInterval is how often the leader lists the backup's objects and one pass of the segments.
	maxCheckInterval = time.Hour
	// maxRetryInterval caps the back-off of a failed base backup.
	maxRetryInterval = time.Minute
	// minLogBytesPerBase of log, or as many as the state has, call for an early base backup. That bounds the replay of a
	// restore, and the early base backups of a large ledger upload no more than its log does.
	minLogBytesPerBase = 4 << 30
)

// maintainBases checks the repository, takes base backups and prunes while this node leads.
func (u *Uploader) maintainBases(ctx context.Context) {
	var checkedGapCount int
	var checkedTerm uint64
	var nextTime, probeTime time.Time
	var pruneRetryInterval time.Duration
	for retryInterval, hadOutage := uploadInterval, false; timing.Sleep(ctx, tickInterval); {
		u.readSteadyTime()
		status, state := u.Log.Status(), u.getState()
		if hadOutage && state.logErr == nil { // The end of an outage also ends the back-off.
			probeTime = time.Time{}
			if state.baseErr != nil {
				nextTime, retryInterval = time.Time{}, uploadInterval
			}
		}
		hadOutage = state.logErr != nil
		if status.Role != companylog.RoleLeader || !state.isUploading || state.archived.index == 0 {
			continue
		}
		isDue := status.Term != checkedTerm || state.gapCount != checkedGapCount || !time.Now().Before(nextTime)
		if !isDue && state.baseErr == nil && time.Since(probeTime) >= probeInterval {
			// A full store refuses uploads until something is pruned.
			isDue = u.probeRepository(ctx, state) || u.readNextObjects(ctx, state) || hadOutage || state.hasClockStep
			probeTime = time.Now()
			u.replaceMissingSegments(ctx, state.missingSegments, false)
			u.replaceCorruptSegments(ctx)
		}
		if !isDue {
			continue
		}
		checkedTerm, checkedGapCount = status.Term, state.gapCount
		err := u.maintainRepository(ctx, state)
		u.updateState(func(s *uploaderState) { s.baseErr = err })
		if probeTime = time.Now(); err == nil {
			checkInterval := min(u.BaseInterval, maxCheckInterval)
			if u.getState().pruneErr == nil {
				pruneRetryInterval = 0
			} else {
				pruneRetryInterval = min(max(2*pruneRetryInterval, probeInterval), checkInterval)
			}
			nextTime, retryInterval = time.Now().Add(cmp.Or(pruneRetryInterval, checkInterval)), uploadInterval
		} else if ctx.Err() == nil {
			u.Logger.Warn("a base backup has failed", "error", err, "retry_seconds", retryInterval.Seconds())
			nextTime, retryInterval = time.Now().Add(retryInterval), min(2*retryInterval, maxRetryInterval)
		}
	}
}

// maintainRepository takes a base backup if one is due, and prunes even if that fails. A base backup outlasts the
// leadership, so that frequent elections cannot prevent it.
func (u *Uploader) maintainRepository(ctx context.Context, state uploaderState) error {
	u.updateState(func(s *uploaderState) { s.hasClockStep = false })
	c, err := u.Repository.loadCatalog(ctx)
	if err != nil {
		return err
	}
	current := c.getTimeline(state.archived)
	required, err := u.Repository.findCompleteBase(ctx, current)
	if err != nil {
		return err
	}
	isDue := required.base.point != state.archived && (time.Since(required.base.time).Abs() >= u.BaseInterval ||
		u.logByteCount.Load() >= max(minLogBytesPerBase, required.getFileBytes()))
	if len(u.getState().corruptNames) > 0 {
		required, isDue = requirements{}, true
	}
	u.updateState(func(s *uploaderState) {
		isEarlier := func(object logObject) bool { return object.end.index <= state.archived.index }
		s.requiredLog = slices.Concat(current.objects, slices.DeleteFunc(slices.Clone(s.requiredLog), isEarlier))
		if points := listDatedPoints(current.objects, current.bases); len(points) > 0 {
			s.lastTime = getLaterTime(s.lastTime, points[len(points)-1].time)
		}
	})
	if err = u.recordBase(ctx, c, required, state.gapCount); err == nil && state.logErr != nil {
		err = state.logErr
	} else if err == nil && isDue {
		if required, err = u.createBase(ctx, c.timelines); err != nil {
			err = fmt.Errorf("take a base backup: %w", err)
		} else {
			c.bases = append(c.bases, required.base) // It may share a file with an expired one.
			err = u.recordBase(ctx, c, required, state.gapCount)
		}
	}
	if err == nil {
		err = u.Repository.storeCorrectedTimes(ctx, c, current)
	}
	if u.Log.Status().Role == companylog.RoleLeader {
		u.pruneRepository(ctx, c, current)
	}
	if err == nil && (isDue || time.Since(required.base.time) >= u.BaseInterval) {
		u.scrubSegments(ctx) // After the pruning, whose catalog would otherwise be stale.
	}
	return err
}

// recordBase gives the status the newest complete base backup, which can be zero, and replaces its missing segments.
// gapCount is that from before c was listed.
func (u *Uploader) recordBase(ctx context.Context, c *catalog, required requirements, gapCount int) error {
	checked := required.selectCheckedSegments(&u.segmentCursors, u.getState().missingSegments)
	missing, err := u.Repository.listMissingSegments(ctx, checked)
	if err != nil {
		return err
	}
	u.replaceMissingSegments(ctx, missing, true)
	u.updateState(func(s *uploaderState) {
		if required.base.time.IsZero() {
			s.required, s.gapTime = required, cmp.Or(s.gapTime, c.getGapTime())
		} else if s.gapCount == gapCount {
			s.required, s.gapTime = required, time.Time{}
			s.requiredLog = slices.DeleteFunc(slices.Clone(s.requiredLog),
				func(object logObject) bool { return object.end.index <= required.base.point.index })
		}
	})
	return nil
}

func (u *Uploader) pruneRepository(ctx context.Context, c *catalog, current Timeline) {
	own, err := u.findOwnTimeline(ctx, c, current)
	if err == nil && len(own.bases) > 0 {
		now := getEarlierTime(u.retentionClock.getTime(c, own, u.BaseInterval), u.readSteadyTime())
		err = u.Repository.pruneObjects(ctx, c, own, now.Add(-u.Retention))
	}
	if err != nil && ctx.Err() == nil {
		err = fmt.Errorf("delete expired backups: %w", err)
		u.Logger.Warn("the archive keeps expired backups", "error", err)
	}
	u.updateState(func(s *uploaderState) { s.pruneErr = err })
}

// findOwnTimeline returns current with its ancestry. If that has no base backup, as after a gap, it returns the last
// timeline that this node's ledger continues, or else a zero one.
func (u *Uploader) findOwnTimeline(ctx context.Context, c *catalog, current Timeline) (own Timeline, err error) {
	if len(current.bases) > 0 {
		current.ancestry, err = u.Repository.readAncestry(ctx, current.bases)
		current.setOriginStoreTime(c.timelines)
		return current, err
	}
	err = u.Source.UseStorage(ctx, func(_ context.Context, opened *storage.Storage) (err error) {
		current.ancestry, err = readFlushedAncestry(opened)
		return err
	})
	for _, earlier := range c.timelines {
		if earlier.isIdentified() && current.isDescendantOf(earlier.ancestry) && own.end.index < earlier.end.index &&
			earlier.end.index <= current.end.index {
			own = earlier
		}
	}
	return own, err
}

// createBase reuses no part that a probe has found corrupt. timelines are those of the archive.
func (u *Uploader) createBase(ctx context.Context, timelines []Timeline) (requirements, error) {
	snapshot, err := u.Source.CreateSnapshot(ctx, 0, true)
	if err != nil {
		return requirements{}, err
	}
	defer snapshot.Close()
	flushed, isKnown := u.getCommittedPoint(replica.GetFlushedIndex(snapshot.Manifest))
	if !isKnown {
		return requirements{}, errors.New("the log was trimmed beyond the snapshot")
	}
	base := baseBackup{point: flushed, time: time.Now().UTC().Truncate(time.Millisecond)}
	// Until the log leads to it, the base backup would be a timeline of its own.
	if u.GetArchivedIndex() < flushed.index && u.Log.Status().Role == companylog.RoleLeader {
		u.advanceLog(ctx, true)
	}
	logByteCount := u.logByteCount.Load()
	manifest := &baseManifest{inventory: &snapshot.Inventory, revocations: u.EncodeRevocations()}
	err = u.Repository.storeSuccessions(ctx, newAncestry(snapshot.Manifest), timelines)
	if err == nil {
		err = u.Repository.uploadStateFiles(ctx, snapshot, u.getState().corruptNames)
	}
	if err == nil {
		err = u.Repository.uploadBase(ctx, base, u.Source, manifest)
	}
	u.Repository.reportAccess(catchup.Access{Operation: "UploadBaseBackup", Resource: base.getName()}, err)
	if err != nil {
		return requirements{}, err
	}
	u.logByteCount.Add(-logByteCount)
	u.updateState(func(s *uploaderState) {
		s.corruptNames = nil
		s.requestEndMarker(base.point, base.time)
	})
	u.Logger.Info("took a base backup", "index", flushed.index, "seconds", time.Since(base.time).Seconds())
	return u.Repository.listRequirements(base, manifest), nil
}
