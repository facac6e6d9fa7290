package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"path/filepath"
	"sync"

	"github.com/nerova-freight/ledger/internal/backup/continuous"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// rebuildingArchive is the private chain's archive during a restore. It takes a segment that the archive lacks from a
// ledger that the continuous backup rebuilds. Each reader verifies it against its own root.
type rebuildingArchive struct {
	*archive.Archive
	settings  *settings
	directory string
	// restoreContext bounds the rebuilds and their uploads, which outlast the timeout of the lookup that causes them.
	restoreContext context.Context
	// needsSeveralTimelines is for a restore that replays the only timeline itself.
	needsSeveralTimelines bool

	// mutex guards the following fields.
	mutex sync.Mutex
	// remainingTimelines are not replayed yet. The first lost segment lists them.
	remainingTimelines []continuous.Timeline
	isListed           bool
	rebuilt            []*storage.Storage
}

// getRebuiltChain returns the private chain of the timeline at index among the usable ones, or nil if there are fewer.
func (a *rebuildingArchive) getRebuiltChain(index int) *chain.Chain {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for !a.isListed || len(a.rebuilt) <= index && len(a.remainingTimelines) > 0 {
		advance := a.replayNextTimeline
		if !a.isListed {
			advance = a.listTimelines
		}
		if err := advance(continuous.NewRepository(a.settings.Archives, a.settings.Secret)); err != nil {
			a.settings.Logger.Warn("the continuous backup cannot rebuild a lost segment", "error", err)
		}
	}
	if len(a.rebuilt) <= index {
		return nil
	}
	return a.rebuilt[index].Private
}

func (a *rebuildingArchive) listTimelines(repository *continuous.Repository) error {
	contents, err := repository.ListContents(a.restoreContext)
	if a.isListed = true; len(contents.Timelines) > 1 || !a.needsSeveralTimelines {
		a.remainingTimelines = contents.ListTimelinesByPrecedence()
	}
	return err
}

func (a *rebuildingArchive) replayNextTimeline(repository *continuous.Repository) error {
	s, timeline := a.settings, a.remainingTimelines[0]
	a.remainingTimelines = a.remainingTimelines[1:]
	directory, options := filepath.Join(a.directory, timeline.ID), s.GetStorageOptions()
	options.OnLostSegment = func(storage.ChainID, uint64, error) {} // Only then does it try an earlier base backup.
	err := repository.RestoreTimeline(a.restoreContext, timeline, continuous.Destination{
		FS: s.FS, Directory: directory, Storage: options, Replica: s.GetReplicaOptions(directory, options), Logger: s.Logger,
	})
	if err != nil {
		return errors.Join(fmt.Errorf("timeline %s: %w", timeline.ID, err), s.FS.RemoveAll(directory))
	}
	opened, err := storage.Open(s.FS, directory, options)
	if err == nil {
		a.rebuilt = append(a.rebuilt, opened)
	}
	return err
}

// listRebuiltChains replays a timeline only when the caller goes on to it.
func (a *rebuildingArchive) listRebuiltChains() iter.Seq[*chain.Chain] {
	return func(yield func(*chain.Chain) bool) {
		for index := 0; ; index++ {
			if rebuilt := a.getRebuiltChain(index); rebuilt == nil || !yield(rebuilt) {
				return
			}
		}
	}
}

// OpenCopy implements chain.Archive. A segment that was active in the backup has another root once it is sealed.
func (a *rebuildingArchive) OpenCopy(ctx context.Context, segment chain.Segment) (io.ReadCloser, error) {
	copied, err := a.Archive.OpenCopy(ctx, segment)
	if !errors.Is(err, chain.ErrNotArchived) {
		return copied, err
	}
	for rebuilt := range a.listRebuiltChains() {
		if file, err := rebuilt.OpenLocalSegment(segment.Number); err == nil {
			return struct {
				io.Reader
				io.Closer
			}{chain.NewSegmentReader(ctx, file), file}, nil
		}
		if sealed, err := rebuilt.GetSegment(segment.Number); err == nil {
			if copied, err := a.Archive.OpenCopy(ctx, sealed); !errors.Is(err, chain.ErrNotArchived) {
				return copied, err
			}
		}
	}
	return a.OpenCopyByNumber(ctx, segment.Number)
}

// FindSegment implements chain.Archive.
func (a *rebuildingArchive) FindSegment(ctx context.Context, segment chain.Segment) error {
	return a.replaceIfLost(segment, a.Archive.FindSegment(ctx, segment))
}

// VerifyCopy implements chain.Archive.
func (a *rebuildingArchive) VerifyCopy(ctx context.Context, source *chain.Chain, segment chain.Segment) error {
	return a.replaceIfLost(segment, a.Archive.VerifyCopy(ctx, source, segment))
}

// replaceIfLost returns cause, the result of a check of segment, unless it has uploaded an intact copy.
func (a *rebuildingArchive) replaceIfLost(segment chain.Segment, cause error) error {
	if !errors.Is(cause, chain.ErrDamaged) {
		return cause
	}
	ctx := a.restoreContext
	for source := range a.listRebuiltChains() {
		if rebuilt, err := source.GetSegment(segment.Number); err == nil && rebuilt.Root == segment.Root &&
			a.CopySegment(ctx, source, segment) == nil && a.ReplaceCorruptCopy(ctx, source, segment) == nil {
			return a.Archive.VerifyCopy(ctx, source, segment)
		}
	}
	return cause
}

// removeRebuiltLedger follows the last use of a.
func (a *rebuildingArchive) removeRebuiltLedger() (err error) {
	for _, opened := range a.rebuilt {
		err = errors.Join(err, opened.Close())
	}
	return errors.Join(err, a.settings.FS.RemoveAll(a.directory))
}
