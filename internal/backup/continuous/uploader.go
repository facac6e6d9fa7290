package continuous

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/wal"
)

const (
	// uploadInterval is how often the leader uploads the log, and pollInterval how often a follower looks up how far
	// the leader has come. Neither sends a request while the log is archived.
	uploadInterval = time.Second
	pollInterval   = 10 * time.Second
	// tickInterval is how soon a node acts on a change of its role.
	tickInterval = 100 * time.Millisecond
	// maxLogObjectBytes is exceeded only by an object with one entry.
	maxLogObjectBytes = 16 << 20
)

// Log is the part of a companylog.Log that an Uploader reads.
type Log interface {
	Status() companylog.Status
	GetCommittedRange() (trimIndex, lastIndex uint64)
	GetCommittedDigest(index uint64) uint64
	ReadCommitted(start, end, maxBytes uint64) ([]companylog.Entry, error)
}

// Uploader is one node's part in the continuous backup. Set its exported fields before Run.
type Uploader struct {
	Repository *Repository
	Log        Log
	Source     catchup.Source
	// EncodeRevocations returns the node's revocation.List, with every committed removal.
	EncodeRevocations func() []byte
	// BaseInterval is the greatest age of the newest base backup, unless no entry follows it.
	BaseInterval time.Duration
	// Retention is how far back a restore can go.
	Retention time.Duration
	// ProgressFile, in FS, keeps the lag across restarts.
	ProgressFile string
	FS           vfs.FS
	Logger       *slog.Logger

	archivedIndex atomic.Uint64
	// logByteCount is what this node has uploaded since its last base backup.
	logByteCount atomic.Int64
	// uploadMutex serializes the calls of advanceLog.
	uploadMutex sync.Mutex
	// The fields of this group belong to maintainBases.
	retentionClock  retentionClock
	readQueue       readQueue
	corruptSegments segmentLists
	segmentCursors  [len(storage.ChainIDs)]chain.ArchiveCursor

	mutex sync.Mutex
	state uploaderState
}

type uploaderState struct {
	// archived is where the next log object starts. It is zero until the archive has been listed.
	archived point
	// isUploading reports that this node, and not another, has last advanced archived.
	isUploading bool
	// pendingIndex was committed at pendingTime, and is not known to be archived. pendingTime is zero if none is.
	pendingIndex uint64
	pendingTime  time.Time
	// gapTime, unless zero, is since when no base backup is known to lead to archived. gapCount counts such gaps.
	gapTime  time.Time
	gapCount int
	// required and requiredLog are what a restore of archived needs. required is zero while it has no base backup.
	required        requirements
	requiredLog     []logObject
	missingSegments segmentLists
	// corruptNames are the required objects that a probe has found corrupt, until a base backup replaces them.
	corruptNames []string
	// marker is the end marker of this node's last upload.
	marker          logObject
	isMarkerPending bool
	// lastTime is that of the newest object with a stamp. hasClockStep reports that it has fallen since the last check.
	lastTime                             time.Time
	hasClockStep                         bool
	scrubTime                            time.Time
	logErr, markerErr, baseErr, pruneErr error
	// stored is what ProgressFile holds.
	stored      progress
	steadyClock steadyClock
}

func (u *Uploader) updateState(update func(*uploaderState)) uploaderState {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	update(&u.state)
	u.archivedIndex.Store(u.state.archived.index)
	return u.state
}

func (u *Uploader) getState() uploaderState { return u.updateState(func(*uploaderState) {}) }

// GetArchivedIndex returns the index after which the log should be retained. It takes no lock.
func (u *Uploader) GetArchivedIndex() uint64 { return u.archivedIndex.Load() }

// Status is what a node knows of the continuous backup.
type Status struct {
	// Lag is the age of the oldest committed entry that a restore would lack. On the leader, it is 0 only if there is
	// none. A follower reports 0 for a lag that its polling could cause.
	Lag time.Duration
	// BaseTime is that of the newest base backup. It is zero on a follower, and while there is none.
	BaseTime time.Time
	// Err is why the last upload, base backup or deletion has failed, or names a segment that the archive lacks.
	Err error
}

// GetStatus does not wait for the archive.
func (u *Uploader) GetStatus() Status {
	u.recordPendingEntries()
	state, logStatus := u.getState(), u.Log.Status()
	status := Status{Lag: getAge(state.pendingTime), Err: state.logErr}
	if logStatus.Role == companylog.RoleLeader {
		status.Lag, status.BaseTime = max(status.Lag, getAge(state.gapTime)), state.required.base.time
		status.Err = cmp.Or(
			state.logErr, state.baseErr, state.missingSegments.getMissingError(), state.markerErr, state.pruneErr)
	} else if !shouldUpload(logStatus) && status.Lag < 2*pollInterval {
		status.Lag = 0
	}
	return status
}

func getAge(start time.Time) time.Duration {
	if start.IsZero() {
		return 0
	}
	return max(time.Since(start), time.Millisecond)
}

// shouldUpload includes a node without a leader, so that a company without a majority archives its last writes.
func shouldUpload(status companylog.Status) bool {
	return status.Role == companylog.RoleLeader || status.Leader == ""
}

// Run works until ctx ends. No failure of the archive stops it.
func (u *Uploader) Run(ctx context.Context) {
	u.loadProgress()
	defer u.storeProgress()
	var maintenance sync.WaitGroup
	defer maintenance.Wait()
	maintenance.Go(func() { u.maintainBases(ctx) })
	maintenance.Go(func() { u.maintainEndMarker(ctx) })
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for lastTime, storeTime := (time.Time{}), time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		interval, isUploading := pollInterval, shouldUpload(u.Log.Status())
		if isUploading {
			interval = uploadInterval
		}
		if u.recordPendingEntries() && time.Since(lastTime) >= interval-tickInterval/2 {
			lastTime = time.Now()
			u.advanceLog(ctx, isUploading)
		}
		if time.Since(storeTime) >= pollInterval {
			storeTime = time.Now()
			u.storeProgress()
		}
	}
}

// UploadLastEntries is called before the log stops. It returns when ctx ends, at the latest.
func (u *Uploader) UploadLastEntries(ctx context.Context) {
	if !u.getState().isUploading {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		if u.recordPendingEntries() {
			u.advanceLog(ctx, true)
		}
		_ = u.storeEndMarker(ctx) // A restore can do without it.
	}()
	<-ctx.Done()
}

// recordPendingEntries reports whether the archive may lack a committed entry.
func (u *Uploader) recordPendingEntries() bool {
	_, lastIndex := u.Log.GetCommittedRange()
	// The first entries of a log have no digest. A base backup covers them.
	if u.Log.GetCommittedDigest(lastIndex) == 0 || lastIndex == u.GetArchivedIndex() {
		return false
	}
	u.updateState(func(s *uploaderState) {
		if s.pendingTime.IsZero() && s.archived.index != lastIndex {
			s.pendingIndex, s.pendingTime = lastIndex, time.Now()
		}
	})
	return true
}

// advanceLog uploads the committed entries if isUploading, and otherwise looks up how far another node has.
func (u *Uploader) advanceLog(ctx context.Context, isUploading bool) {
	u.uploadMutex.Lock()
	defer u.uploadMutex.Unlock()
	startTime, previous := time.Now(), u.getState()
	trimIndex, lastIndex := u.Log.GetCommittedRange()
	var err error
	if !isUploading || !previous.isUploading || !u.isCommitted(previous.archived) {
		err = u.findArchivedPoint(ctx, trimIndex, lastIndex, isUploading)
		u.datePendingEntries(trimIndex, lastIndex)
	}
	if err == nil && isUploading {
		err = u.uploadEntries(ctx, lastIndex)
	}
	if err != nil && previous.logErr == nil && ctx.Err() == nil {
		u.Logger.Warn("the log cannot be archived; writes go on", "error", err)
	}
	_, currentIndex := u.Log.GetCommittedRange()
	u.updateState(func(s *uploaderState) {
		if s.logErr = err; s.archived.index >= currentIndex {
			s.pendingTime = time.Time{}
		} else if err == nil && s.archived.index >= s.pendingIndex {
			s.pendingIndex, s.pendingTime = currentIndex, startTime
		}
	})
}

func (u *Uploader) getCommittedPoint(index uint64) (committed point, isKnown bool) {
	digest := u.Log.GetCommittedDigest(index)
	return u.Repository.makePoint(index, digest), digest != 0
}

func (u *Uploader) isCommitted(archived point) bool {
	committed, isKnown := u.getCommittedPoint(archived.index)
	return isKnown && committed == archived
}

func (u *Uploader) uploadEntries(ctx context.Context, lastIndex uint64) error {
	start := u.getState().archived
	if start.index == 0 {
		u.skipEntries(lastIndex)
		return nil
	}
	err := u.uploadRange(ctx, start, lastIndex)
	if isLogUnreadable(err) {
		u.skipEntries(lastIndex)
		return nil
	}
	return err
}

func isLogUnreadable(err error) bool {
	return errors.Is(err, wal.ErrCompacted) || errors.Is(err, wal.ErrDamaged) || errors.Is(err, wal.ErrUnreadable)
}

// uploadRange uploads the entries after start up to lastIndex, and advances the archived point with each object.
func (u *Uploader) uploadRange(ctx context.Context, start point, lastIndex uint64) error {
	for start.index < lastIndex {
		entries, err := u.Log.ReadCommitted(start.index+1, lastIndex+1, maxLogObjectBytes)
		if err != nil {
			return err
		}
		object, data := u.Repository.encodeLogObject(start, logContents{entries, u.EncodeRevocations()})
		err = u.Repository.writeObject(ctx, object.getName(), data)
		u.Repository.reportAccess(catchup.Access{Operation: "UploadLog", Resource: object.getName(), IsRecurring: true}, err)
		if err != nil {
			return err
		}
		u.logByteCount.Add(int64(len(data)))
		start = u.updateState(func(s *uploaderState) {
			s.archived, s.requiredLog = object.end, append(s.requiredLog, object)
			if s.requestEndMarker(object.end, object.time); object.hasStamp() {
				s.recordLastTime(object.time)
			}
		}).archived
	}
	return nil
}

// skipEntries continues the archived log after lastIndex, and requests the base backup that it then needs. It does
// nothing unless this node leads, because another node may have the entries. Such a node fills the gap later.
func (u *Uploader) skipEntries(lastIndex uint64) {
	start, isKnown := u.getCommittedPoint(lastIndex)
	if !isKnown || u.Log.Status().Role != companylog.RoleLeader {
		return
	}
	u.Logger.Info("the log continues no archived object; starting a timeline with a new base backup", "index", lastIndex)
	u.updateState(func(s *uploaderState) {
		s.archived, s.gapTime, s.required = start, cmp.Or(s.gapTime, s.pendingTime, time.Now()), requirements{}
		s.gapCount++
	})
}
