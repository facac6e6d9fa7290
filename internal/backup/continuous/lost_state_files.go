package continuous

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
)

// restoreOrRebuild is restoreTimeline. If every base backup lacks a state file, it computes that file's rows.
func (j *restoreJob) restoreOrRebuild(ctx context.Context, timeline Timeline) error {
	failure := j.restoreTimeline(ctx, timeline)
	if !errors.Is(failure, errNoUsableBase) || !j.hasLostStateFile {
		return failure
	}
	j.Logger.Warn("no base backup has all its state files; computing their rows from the chains")
	j.rebuildsStateFiles = true
	if err := j.restoreTimeline(ctx, timeline); err != nil {
		return errors.Join(failure, err)
	}
	return nil
}

// finishWithRebuild is storage.Incoming.Finish for a base backup that lacks lostFiles. The rebuild drops every file of
// their keyspaces, so it downloads the others again as its source.
func (j *restoreJob) finishWithRebuild(
	ctx context.Context, incoming *storage.Incoming, inventory *storage.Inventory, lostFiles []blob.Descriptor,
) (err error) {
	directory := blob.Directory{FS: j.FS, Path: j.FS.PathJoin(j.Directory, "intact-state"+durable.TemporarySuffix)}
	if err := durable.CreateDirectory(j.FS, directory.Path); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, j.FS.RemoveAll(directory.Path)) }()
	tables := inventory.Manifest.State
	reduced, _ := tables.RemoveFiles(lostFiles)
	skippedFiles := slices.Concat(reduced.ListFiles(), lostFiles)
	for _, descriptor := range tables.ListFiles() {
		if slices.Contains(skippedFiles, descriptor) {
			continue
		}
		receiveFile := func(source io.Reader) error { return directory.Receive(descriptor, source) }
		if err := j.readStateFile(ctx, j.getStateFile(descriptor), receiveFile); err != nil {
			return err
		}
	}
	visitKeyspace := func(_ context.Context, keyspace byte, visit func(lsm.Fragment) error) error {
		return tables.SalvageKeyspace(directory, keyspace, func(blob.Descriptor) error { return storage.ErrDamaged }, visit)
	}
	sources := []storage.SalvageSource{{Inventory: inventory, VisitKeyspace: visitKeyspace}}
	return incoming.FinishWithRebuild(ctx, lostFiles, sources, nil, j.Replica.RebuildState)
}
