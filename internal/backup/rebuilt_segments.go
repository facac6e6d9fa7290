package backup

import (
	"context"
	"errors"
	"io"
	"sync"

	"github.com/nerova-freight/ledger/internal/backup/continuous"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// rebuildingArchive is the private chain's archive during a restore from a directory. It takes a segment that the
// archive lacks from a ledger that the continuous backup rebuilds. Each reader verifies it against its own root.
type rebuildingArchive struct {
	*archive.Archive
	settings  *settings
	directory string
	// restoreContext bounds the rebuild and its uploads, which outlast the timeout of the lookup that causes them.
	restoreContext context.Context

	once sync.Once
	// rebuilt is nil before the first lost segment, and if the continuous backup cannot be restored.
	rebuilt *storage.Storage
}

// getRebuiltChain returns nil if there is none.
func (a *rebuildingArchive) getRebuiltChain() *chain.Chain {
	a.once.Do(func() {
		s, ctx := a.settings, a.restoreContext
		options := s.GetStorageOptions()
		options.OnLostSegment = func(storage.ChainID, uint64, error) {} // Only then does it try an earlier base backup.
		_, err := continuous.NewRepository(s.Archives, s.Secret).Restore(ctx, continuous.Target{}, continuous.Destination{
			FS: s.FS, Directory: a.directory, Storage: options, Replica: s.GetReplicaOptions(a.directory, options),
			Logger: s.Logger,
		})
		if err == nil {
			a.rebuilt, err = storage.Open(s.FS, a.directory, options)
		}
		if err != nil {
			s.Logger.Warn("the continuous backup cannot rebuild a lost segment", "error", err)
		}
	})
	if a.rebuilt == nil {
		return nil
	}
	return a.rebuilt.Private
}

// OpenCopy implements chain.Archive. A segment that was active in the backup has another root once it is sealed.
func (a *rebuildingArchive) OpenCopy(ctx context.Context, segment chain.Segment) (io.ReadCloser, error) {
	copied, err := a.Archive.OpenCopy(ctx, segment)
	if !errors.Is(err, chain.ErrNotArchived) {
		return copied, err
	}
	if rebuilt := a.getRebuiltChain(); rebuilt != nil {
		if file, err := rebuilt.OpenLocalSegment(segment.Number); err == nil {
			return struct {
				io.Reader
				io.Closer
			}{chain.NewSegmentReader(ctx, file), file}, nil
		}
		if sealed, err := rebuilt.GetSegment(segment.Number); err == nil {
			return a.Archive.OpenCopy(ctx, sealed)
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
	if !errors.Is(cause, chain.ErrDamaged) || a.getRebuiltChain() == nil {
		return cause
	}
	source, ctx := a.getRebuiltChain(), a.restoreContext
	if rebuilt, err := source.GetSegment(segment.Number); err != nil || rebuilt != segment ||
		a.CopySegment(ctx, source, segment) != nil || a.ReplaceCorruptCopy(ctx, source, segment) != nil {
		return cause
	}
	return a.Archive.VerifyCopy(ctx, source, segment)
}

// removeRebuiltLedger follows the last use of a.
func (a *rebuildingArchive) removeRebuiltLedger() (err error) {
	if a.rebuilt != nil {
		err = a.rebuilt.Close()
	}
	return errors.Join(err, a.settings.FS.RemoveAll(a.directory))
}
