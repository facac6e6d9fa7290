package continuous

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
)

// rebuildRetryInterval limits the downloads of a node that an unchanged timeline has not helped.
const rebuildRetryInterval = 10 * time.Minute

// Rebuilder rebuilds a node's state. If no node has some rows, such as request ids, it computes them from the archive.
type Rebuilder struct {
	Repository *Repository
	// Destination holds a temporary ledger.
	Destination Destination

	attemptTimes map[point]time.Time
}

// RebuildState is a storage.RebuildFunc. Calls must not overlap.
func (b *Rebuilder) RebuildState(ctx context.Context, target *storage.Rebuild) error {
	loss := b.Destination.Replica.RebuildState(ctx, target)
	if !errors.Is(loss, replica.ErrRowsLost) {
		return loss
	}
	contents, err := b.Repository.ListContents(ctx)
	if b.attemptTimes == nil {
		b.attemptTimes = map[point]time.Time{}
	}
	for _, timeline := range slices.Backward(contents.Timelines) {
		if time.Since(b.attemptTimes[timeline.end]) < rebuildRetryInterval {
			continue
		}
		err = errors.Join(b.rebuildFromTimeline(ctx, target, timeline), b.Destination.FS.RemoveAll(b.Destination.Directory))
		if err == nil {
			return nil
		} else if errors.Is(err, replica.ErrRowsLost) || errors.Is(err, storage.ErrDamaged) {
			b.attemptTimes[timeline.end] = time.Now()
		}
	}
	return errors.Join(loss, err)
}

func (b *Rebuilder) rebuildFromTimeline(ctx context.Context, target *storage.Rebuild, timeline Timeline) error {
	var flushed storage.Manifest
	flushed.Metadata[storage.PrivateChain] = target.GetLane(storage.PrivateChain).GetMetadata()
	job := restoreJob{Repository: b.Repository, Destination: b.Destination, maxIndex: replica.GetFlushedIndex(&flushed)}
	// Only the state is needed.
	job.Storage.OnLostSegment, job.ignoresLostSegments = func(storage.ChainID, uint64, error) {}, true
	job.Logger.Warn("no node has some rows of the state; computing them from the archive", "timeline", timeline.ID)
	if err := job.restoreTimeline(ctx, timeline); err != nil {
		return err
	}
	extended := *target
	for _, source := range storage.ListSalvageSources(ctx, job.FS, job.Directory) {
		// A longer chain is of another timeline. The rebuild compares the root of any other.
		if source.Manifest.Marks[storage.PrivateChain].GetSize() <= target.Private.GetSize() {
			extended.Sources = append(slices.Clip(extended.Sources), source)
		}
	}
	return job.Replica.RebuildState(ctx, &extended)
}
