package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// copyName is the subdirectory in which CloneDiscarded copies its source.
const copyName = discardedName + "-1"

// IsDiscarded reports whether path has the layout of a discarded storage, as opposed to that of a backup.
func IsDiscarded(fs vfs.FS, path string) bool {
	_, err := fs.Stat(fs.PathJoin(path, PrivateChain.String()))
	return err == nil
}

// CloneDiscarded is Clone for the discarded storage in source. It replaces lost state files through rebuild. It keeps
// a segment that has lost a block, and reports it to options.OnSegmentDamage.
func CloneDiscarded(
	ctx context.Context, fs vfs.FS, source, directory string, options Options, rebuild RebuildFunc,
) error {
	to := layout{fs: fs, directory: directory}
	if (layout{fs: fs, directory: source}).isWrong("") {
		return fmt.Errorf("the shared state in %s differs from the certified one; use another node's ledger", source)
	}
	if err := to.prepare(options); err != nil {
		return err
	}
	if _, err := vfs.Clone(fs, fs, source, to.getPath(copyName), vfs.CloneSync); err != nil {
		return err
	}
	if err := to.completeDiscardedCopy(ctx, options, rebuild); err != nil {
		return err
	}
	return CheckArchivedSegments(ctx, fs, directory, options)
}

// completeDiscardedCopy makes the storage in copyName the current one, repaired as far as possible.
func (l layout) completeDiscardedCopy(ctx context.Context, options Options, rebuild RebuildFunc) error {
	original, err := l.openSalvageSource(ctx, copyName, true)
	if err != nil {
		return err
	}
	for _, id := range ChainIDs {
		// A damaged catalog record can follow from segments that only the archive has.
		files := chain.Files{FS: l.fs, Directory: l.getChainPath(copyName, id), Archive: options.Archives[id]}
		if err := original.readSegments(ctx, id, files); err != nil {
			return fmt.Errorf("%s chain: %w", id, err)
		}
	}
	if err := l.sealDamagedActiveSegment(original.Inventory, options); err != nil {
		return fmt.Errorf("%s chain: %w", PrivateChain, err)
	}
	options.IsLostAtSource = func(ChainID, uint64) bool { return options.OnLostSegment != nil }
	incoming, err := BeginIncoming(ctx, l.fs, l.directory, original.Inventory, options)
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
	return errors.Join(Install(l.fs, l.directory), l.fs.RemoveAll(l.getPath(copyName)))
}

// sealDamagedActiveSegment changes the private chain in copyName, and its inventory, so that the segment counts as a
// sealed one with a lost block. As for those, the loss of every block needs Options.OnLostSegment.
func (l layout) sealDamagedActiveSegment(inventory *Inventory, options Options) error {
	files, manifest := chain.Files{FS: l.fs, Directory: l.getChainPath(copyName, PrivateChain)}, inventory.Manifest
	kind, err := files.CheckActiveSegment(manifest.Marks[PrivateChain], options.GetSalt(PrivateChain))
	if err != nil || kind == chain.ActiveIntact {
		return err
	}
	if kind == chain.ActiveLost && options.OnLostSegment == nil {
		return fmt.Errorf("%w: the active segment has no intact block; --accept-lost-segments restores the other entries",
			ErrDamaged)
	}
	segment, mark, err := files.SealActiveSegment(manifest.Marks[PrivateChain], options.GetSalt(PrivateChain))
	if err != nil {
		return err
	}
	inventory.Segments[PrivateChain] = append(inventory.Segments[PrivateChain],
		SegmentSize{Segment: segment, Size: files.GetFileBytes(segment.Number)})
	inventory.Manifest, err = NewManifest(
		manifest.State.WithMetadata(int(PrivateChain), encodeLaneMetadata(mark, manifest.Metadata[PrivateChain])))
	return err
}

func (i *Incoming) copyLocalSegments(ctx context.Context) (err error) {
	for _, id := range ChainIDs {
		for _, segment := range i.ListRequiredSegments(id) {
			if i.ReuseSegment(ctx, id, segment.Segment, true) {
				continue
			}
			cause := i.writeLocalSegment(ctx, id, segment.Number)
			if !errors.Is(cause, ErrDamaged) {
				err = errors.Join(err, cause)
				continue
			}
			if !i.ReuseDamagedSegment(ctx, id, segment.Segment, nil) {
				// The check of the archived segments decides on one that has no file left.
				if digest, writeErr := i.WriteRemainder(ctx, id, segment.Segment, nil); digest == "" {
					err = errors.Join(err, writeErr)
					continue
				}
			}
			if i.options.OnSegmentDamage != nil {
				i.options.OnSegmentDamage(id, segment.Number, cause)
			}
		}
		err = errors.Join(err, i.writeLocalSegment(ctx, id, uint64(len(i.inventory.Segments[id]))))
	}
	return err
}

// writeLocalSegment takes a shared segment that is damaged from Options.FetchShared.
func (i *Incoming) writeLocalSegment(ctx context.Context, id ChainID, number uint64) error {
	var copies []chain.OpenCopyFunc
	if id == SharedChain && i.options.FetchShared != nil {
		local := i.layout.listLocalCopies([]string{copyName}, id, number)[0]
		copies = append(copies,
			i.chains[id].GetFetchedCopy(ctx, number, local, i.options.FetchShared, i.options.FetchSharedProof))
	}
	return i.WriteSegment(ctx, id, number, copies)
}

// SalvagePrivateEntries is chain.SalvageEntries for the discarded storage in path.
func SalvagePrivateEntries(
	ctx context.Context, fs vfs.FS, path string, secret *ledger.Secret, start uint64,
	visit func(index uint64, entry []byte) error,
) error {
	paths := layout{fs: fs, directory: path}
	if paths.isEmpty("") {
		return fmt.Errorf("%s holds no entries; use another discarded ledger", path)
	}
	var mark *chain.Mark
	if manifest, err := paths.readManifest(""); err == nil {
		mark = manifest.Marks[PrivateChain]
	}
	return chain.SalvageEntries(ctx, fs, paths.getChainPath("", PrivateChain), mark, secret.AppendLeafSalt, start, visit)
}
