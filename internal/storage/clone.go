package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
)

// Clone copies the closed storage in source to directory, and verifies the copy.
// It does not write to source.
func Clone(ctx context.Context, fs vfs.FS, source, directory string, options Options) error {
	from, to := layout{fs: fs, directory: source}, layout{fs: fs, directory: directory}
	stored, err := from.checkFormat(options.Identity)
	if err != nil {
		return err
	}
	name := currentName
	if isReady, _ := from.exists(readyName); isReady { // An Install was interrupted.
		name = readyName
	}
	if err := durable.CreateDirectory(fs, directory); err != nil {
		return err
	}
	exists, err := vfs.Clone(fs, fs, from.getPath(name), to.getPath(currentName), vfs.CloneSync)
	if err == nil && !exists {
		err = fmt.Errorf("%s holds no complete copy of a ledger", source)
	}
	if err != nil {
		return err
	}
	if err := to.runMigrations(stored, options); err != nil {
		return err
	}
	if _, err := lsm.ReadManifest(fs, to.getStatePath(currentName)); err != nil {
		return err
	}
	opened, err := openDirectory(to, currentName, options)
	if err != nil {
		return err
	}
	return errors.Join(opened.verifyState(ctx), verifyChain(ctx, opened.Private), verifyChain(ctx, opened.Shared),
		opened.Close(), durable.SyncDirectory(fs, directory))
}

// IsDiscarded reports whether path has the layout of a discarded storage, as opposed to that of a backup.
func IsDiscarded(fs vfs.FS, path string) bool {
	_, err := fs.Stat(fs.PathJoin(path, PrivateChain.String()))
	return err == nil
}

// CloneDiscarded is Clone for the discarded storage in source. It replaces lost state files through rebuild.
func CloneDiscarded(
	ctx context.Context, fs vfs.FS, source, directory string, options Options, rebuild RebuildFunc,
) error {
	const copyName = discardedName + "-1"
	to := layout{fs: fs, directory: directory}
	if err := to.prepare(options); err != nil {
		return err
	}
	if _, err := vfs.Clone(fs, fs, source, to.getPath(copyName), vfs.CloneSync); err != nil {
		return err
	}
	original, err := to.openSalvageSource(copyName, true)
	if err != nil {
		return err
	}
	incoming, err := BeginIncoming(ctx, fs, directory, original.Inventory, options)
	if err == nil {
		err = incoming.copyLocalSegments(ctx)
	}
	if err != nil {
		return err
	}
	if lostFiles := slices.DeleteFunc(original.Manifest.State.ListFiles(), incoming.ReuseStateFile); len(lostFiles) > 0 {
		err = incoming.FinishWithRebuild(ctx, lostFiles, []SalvageSource{original}, nil, rebuild)
	} else {
		err = incoming.Finish(ctx)
	}
	if err != nil {
		return err
	}
	return errors.Join(Install(fs, directory), fs.RemoveAll(to.getPath(copyName)))
}

func (i *Incoming) copyLocalSegments(ctx context.Context) (err error) {
	for _, id := range ChainIDs {
		for _, segment := range i.ListRequiredSegments(id) {
			if !i.ReuseSegment(ctx, id, segment.Segment, true) {
				err = errors.Join(err, i.WriteSegment(ctx, id, segment.Number, nil))
			}
		}
		err = errors.Join(err, i.WriteSegment(ctx, id, uint64(len(i.inventory.Segments[id])), nil))
	}
	return err
}

// verifyState checks the digest of every state file, and repairs those that parity can.
func (s *Storage) verifyState(ctx context.Context) error {
	version := s.tree.AcquireVersion()
	defer version.Release()
	for _, descriptor := range version.ListFiles() {
		if err := cmp.Or(ctx.Err(), version.CopyFile(descriptor, io.Discard)); err != nil {
			return err
		}
	}
	return nil
}

// verifyChain verifies the local segments and the last archived one.
func verifyChain(ctx context.Context, source *chain.Chain) error {
	sizes, err := source.ListLocalSegments()
	if err != nil {
		return err
	}
	end := source.GetDurableSegmentCount()
	firstLocal := slices.Min(append(slices.Collect(maps.Keys(sizes)), end))
	for number := max(firstLocal, 1) - 1; number < end; number++ {
		segment, err := source.GetSegment(number)
		if err != nil {
			return err
		}
		file, err := source.OpenSegment(ctx, segment)
		if err != nil {
			return err
		}
		if err := errors.Join(source.VerifySegment(chain.NewSegmentReader(ctx, file), segment), file.Close()); err != nil {
			return fmt.Errorf("segment %d: %w", number, err)
		}
	}
	return source.CheckSegment(ctx, end, io.Discard)
}
