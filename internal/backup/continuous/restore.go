package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/revocation"
	"github.com/nerova-freight/ledger/internal/storage"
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
	revocations, err := r.readRevocations(ctx, contents.Timelines)
	if err != nil {
		return Result{}, fmt.Errorf("read the archived revocations: %w", err)
	}
	job := restoreJob{Repository: r, Destination: destination, target: target, maxIndex: math.MaxUint64}
	if err = job.restoreTimeline(ctx, timeline); err == nil {
		err = revocation.WriteList(job.FS, job.Directory, revocations)
	}
	return Result{timeline.ID, job.lastTime}, err
}

type restoreJob struct {
	*Repository
	Destination
	target Target
	// maxIndex is the last log index to apply.
	maxIndex uint64
	lastTime time.Time
}

// restoreTimeline starts from the newest intact base backup within the job's limits.
func (j *restoreJob) restoreTimeline(ctx context.Context, timeline Timeline) error {
	failures := []error{errors.New("no base backup is usable")}
	for _, base := range slices.Backward(timeline.bases) {
		if !j.target.includesTime(base.time) || base.point.index > j.maxIndex {
			continue
		}
		err := j.downloadBase(ctx, base)
		if err == nil {
			return j.replayLog(ctx, timeline, base)
		}
		err = fmt.Errorf("base backup of %s: %w", FormatTime(base.time), err)
		if !errors.Is(err, storage.ErrDamaged) {
			return err
		}
		j.Logger.Warn("a base backup is corrupt; trying an earlier one", "error", err)
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

// completeArchive claims every segment, so that a download leaves all sealed segments in the archive.
type completeArchive struct{ chain.Archive }

func (completeArchive) FindSegment(context.Context, chain.Segment) error { return nil }

func (j *restoreJob) downloadBase(ctx context.Context, base baseBackup) error {
	manifest, err := j.readManifest(ctx, base)
	if err := cmp.Or(err, j.FS.RemoveAll(j.Directory)); err != nil {
		return err
	}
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
	for _, descriptor := range inventory.Manifest.State.ListFiles() {
		writeFile := func(open func() io.Reader) error { return incoming.WriteStateFile(descriptor, open()) }
		if err := j.readFile(ctx, j.getStateFile(descriptor), writeFile); err != nil {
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
	if err := incoming.Finish(ctx); err != nil {
		return err
	}
	if err := storage.Install(j.FS, j.Directory); err != nil {
		return err
	}
	return storage.CheckArchivedSegments(ctx, j.FS, j.Directory, j.Storage)
}

func (j *restoreJob) openStorage() (*storage.Storage, error) {
	return storage.Open(j.FS, j.Directory, j.Storage)
}
