package continuous

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/revocation"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// Destination is where a ledger is restored.
type Destination struct {
	FS vfs.FS
	// Directory is deleted first.
	Directory string
	Storage   storage.Options
	// Replica needs no OpenStorage.
	Replica replica.Options
	Logger  *slog.Logger
}

// Result describes a restored ledger.
type Result struct {
	TimelineID string
	// LastTime is that of the last restored log entry, or of the base backup if that is later.
	LastTime time.Time
	Summary
}

// Restore creates a closed ledger that holds a prefix of the committed log. It fails if that prefix would end before
// target because of a missing or corrupt object.
func (r *Repository) Restore(ctx context.Context, target Target, destination Destination) (Result, error) {
	contents, err := r.ListContents(ctx)
	if err != nil {
		return Result{}, err
	}
	timeline, err := contents.selectTimeline(target)
	if err != nil {
		return Result{}, err
	}
	end, err := r.findRestoreEnd(ctx, contents, timeline, target)
	if err == nil {
		err = contents.checkNoRestorePrecedes(timeline, target)
	}
	if err != nil {
		return Result{}, err
	}
	summary, err := r.readSummary(ctx, contents)
	if err != nil {
		return Result{}, fmt.Errorf("read the archived revocations: %w", err)
	}
	job := restoreJob{Repository: r, Destination: destination, target: target, maxIndex: end.index, salvagesSegments: true}
	if err = job.restoreOrRebuild(ctx, timeline); err == nil && end.isInferred {
		err = contents.checkNoRestoreHasMore(timeline, job.restored)
	}
	if err == nil {
		err = revocation.WriteList(job.FS, job.Directory, summary.Revocations)
	}
	return Result{timeline.ID, end.time, summary}, err
}

// RestoreTimeline creates a closed ledger as of the end of timeline, whatever has followed that. It is a source of
// repairs, and has no list of revocations.
func (r *Repository) RestoreTimeline(ctx context.Context, timeline Timeline, destination Destination) error {
	job := restoreJob{Repository: r, Destination: destination, maxIndex: timeline.end.index}
	return job.restoreOrRebuild(ctx, timeline)
}

type restoreJob struct {
	*Repository
	Destination
	target Target
	// maxIndex is the last log index to apply.
	maxIndex uint64
	// ignoresLostSegments keeps a base backup although an earlier one would rebuild a segment that it lacks.
	ignoresLostSegments bool
	// salvagesSegments is off for a source of repairs, whose damaged file would hide another timeline's intact one.
	salvagesSegments bool
	// hasLostStateFile reports that a base backup has failed for one. With rebuildsStateFiles, none does.
	hasLostStateFile, rebuildsStateFiles bool
	// restored describes the ledger after the replay.
	restored ancestry
}

// restoreAttempt is a restore from one base backup.
type restoreAttempt struct {
	base         baseBackup
	manifest     *baseManifest
	lostSegments segmentLists
	// reportLosses calls Storage.OnLostSegment for each of lostSegments.
	reportLosses []func()
}

var errNoUsableBase = errors.New("no base backup is usable")

// restoreTimeline starts from the newest intact base backup up to maxIndex. It accepts the loss of a segment only if
// no earlier base backup rebuilds that from the log.
func (j *restoreJob) restoreTimeline(ctx context.Context, timeline Timeline) error {
	failures := []error{errNoUsableBase}
	var best, last *restoreAttempt
	for _, base := range slices.Backward(timeline.bases) {
		if base.point.index > j.maxIndex {
			continue
		}
		manifest, err := j.readManifest(ctx, base)
		if err == nil && best != nil && !j.listRequirements(base, manifest).omitsAnyOf(best.lostSegments) {
			continue
		} else if err == nil {
			last = &restoreAttempt{base: base, manifest: manifest}
			err = j.downloadBase(ctx, last)
		}
		if err != nil {
			if err = fmt.Errorf("base backup of %s: %w", FormatTime(base.time), err); ignoreCorruption(err) != nil {
				return err
			}
			j.Logger.Warn("a base backup is corrupt; trying an earlier one", "error", err)
			failures = append(failures, err)
			continue
		}
		// Every earlier base backup needs the same log.
		if err := j.replayLog(ctx, timeline, last); best != nil && errors.Is(err, storage.ErrDamaged) {
			break
		} else if err != nil {
			return err
		}
		if best = last; len(best.reportLosses) == 0 || j.ignoresLostSegments {
			break
		}
	}
	if best == nil && len(failures) == 1 {
		return fmt.Errorf("--until precedes the first base backup of timeline %s", timeline.ID)
	} else if best == nil {
		return errors.Join(failures...)
	}
	return j.finishRestore(ctx, timeline, best, best != last)
}

// finishRestore reports the losses of best. It first repeats best if a later attempt has overwritten its ledger.
func (j *restoreJob) finishRestore(
	ctx context.Context, timeline Timeline, best *restoreAttempt, isOverwritten bool,
) error {
	if isOverwritten {
		best = &restoreAttempt{base: best.base, manifest: best.manifest}
		if err := j.downloadBase(ctx, best); err != nil {
			return err
		}
		if err := j.replayLog(ctx, timeline, best); err != nil {
			return err
		}
	}
	for _, reportLoss := range best.reportLosses {
		reportLoss()
	}
	return nil
}

// completeArchive claims every segment, so that a download leaves all sealed segments in the archive.
type completeArchive struct{ chain.Archive }

func (completeArchive) FindSegment(context.Context, chain.Segment) error { return nil }

func (j *restoreJob) downloadBase(ctx context.Context, attempt *restoreAttempt) error {
	if err := j.FS.RemoveAll(j.Directory); err != nil {
		return err
	}
	manifest := attempt.manifest
	inventory, options := manifest.inventory, j.Storage
	for _, id := range storage.ChainIDs {
		options.Archives[id] = completeArchive{j.segments[id]}
		for number := range inventory.Segments[id] {
			inventory.Segments[id][number].Size = 0
		}
	}
	incoming, err := storage.BeginIncoming(ctx, j.FS, j.Directory, inventory, options)
	if err != nil {
		return err
	}
	var lostFiles []blob.Descriptor
	for _, descriptor := range inventory.Manifest.State.ListFiles() {
		writeFile := func(source io.Reader) error { return incoming.WriteStateFile(descriptor, source) }
		err := j.readStateFile(ctx, j.getStateFile(descriptor), writeFile)
		if errors.Is(err, storage.ErrDamaged) {
			j.hasLostStateFile, lostFiles = true, append(lostFiles, descriptor)
		}
		if err != nil && !j.rebuildsStateFiles || ignoreCorruption(err) != nil {
			return err
		}
	}
	for _, id := range storage.ChainIDs {
		writeSegment := func(open func() io.Reader) error {
			openCopy := func() (io.ReadCloser, error) { return io.NopCloser(open()), nil }
			return incoming.WriteSegment(ctx, id, uint64(len(inventory.Segments[id])), []chain.OpenCopyFunc{openCopy})
		}
		if err := j.readFile(ctx, manifest.activeSegments[id], writeSegment); err != nil {
			return err
		}
	}
	if len(lostFiles) > 0 {
		err = j.finishWithRebuild(ctx, incoming, inventory, lostFiles)
	} else {
		err = incoming.Finish(ctx)
	}
	if err != nil {
		return err
	}
	if err := storage.Install(j.FS, j.Directory); err != nil {
		return err
	}
	if err := j.checkSegments(ctx, attempt); err != nil || !j.salvagesSegments {
		return err
	}
	return j.salvageLostSegments(ctx, attempt.lostSegments) // An increment in the log can read their entries.
}

func (j *restoreJob) checkSegments(ctx context.Context, attempt *restoreAttempt) error {
	options := j.Storage
	var mutex sync.Mutex
	if options.OnLostSegment != nil {
		options.OnLostSegment = func(id storage.ChainID, number uint64, cause error) {
			mutex.Lock()
			defer mutex.Unlock()
			attempt.lostSegments[id] = append(attempt.lostSegments[id], attempt.manifest.inventory.Segments[id][number].Segment)
			attempt.reportLosses = append(attempt.reportLosses, func() { j.Storage.OnLostSegment(id, number, cause) })
		}
	}
	return storage.CheckArchivedSegments(ctx, j.FS, j.Directory, options)
}

func (j *restoreJob) openStorage() (*storage.Storage, error) {
	return storage.Open(j.FS, j.Directory, j.Storage)
}
