package storage

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
)

// SalvageSource is a closed and possibly damaged storage on any node of the company.
type SalvageSource struct {
	*Inventory
	// Name is that of its subdirectory.
	Name string
	// IsReusable reports a discarded storage whose state is neither known to be wrong nor lost whole.
	IsReusable bool
	// VisitKeyspace is lsm.Manifest.SalvageKeyspace. An error can also mean that its node is unreachable.
	VisitKeyspace func(ctx context.Context, keyspace byte, visit func(lsm.Fragment) error) error
}

// ListSalvageSources returns the current and the discarded storages in directory that have a readable manifest.
func ListSalvageSources(ctx context.Context, fs vfs.FS, directory string) (sources []SalvageSource) {
	paths := layout{fs: fs, directory: directory}
	for _, name := range paths.listLocalNames() {
		// The current storage may be open, and then repairs its own files.
		if source, err := paths.openSalvageSource(ctx, name, name != currentName); err == nil {
			sources = append(sources, source)
		}
	}
	return sources
}

// ListSalvageSources returns the sources in the directory of the storage.
func (s *Storage) ListSalvageSources(ctx context.Context) []SalvageSource {
	return ListSalvageSources(ctx, s.layout.fs, s.layout.directory)
}

// salvageRepairMutex serializes the repairs of files in closed storages, which several nodes can be reading.
var salvageRepairMutex sync.Mutex

func (l layout) openSalvageSource(ctx context.Context, name string, mayRepair bool) (SalvageSource, error) {
	manifest, err := l.readManifest(name)
	if err == nil {
		err = manifest.CheckIsComplete()
	}
	if err != nil {
		return SalvageSource{}, err
	}
	inventory, directory := &Inventory{Manifest: manifest}, l.getStateDirectory(name)
	for _, id := range ChainIDs {
		// The rows are usable without the segments.
		_ = inventory.readSegments(ctx, id, chain.Files{FS: l.fs, Directory: l.getChainPath(name, id)})
	}
	repairFile := func(descriptor blob.Descriptor) error {
		if !mayRepair {
			return ErrDamaged
		}
		salvageRepairMutex.Lock()
		defer salvageRepairMutex.Unlock()
		return directory.Repair(descriptor)
	}
	visitKeyspace := func(_ context.Context, keyspace byte, visit func(lsm.Fragment) error) error {
		return manifest.State.SalvageKeyspace(directory, keyspace, repairFile, visit)
	}
	isReusable := name != currentName && l.isReusable(name)
	return SalvageSource{Inventory: inventory, Name: name, IsReusable: isReusable, VisitKeyspace: visitKeyspace}, nil
}

// Rebuild is a storage whose chains and metadata are intact, but whose state has lost some parts.
type Rebuild struct {
	*Storage
	// Lost lists the parts that are empty now.
	Lost lsm.Parts
	// Sources includes the damaged original of Storage.
	Sources []SalvageSource
	// ReadLaterSharedEntries calls visit for the entries of a source's shared chain that Storage.Shared lacks.
	ReadLaterSharedEntries func(ctx context.Context, source *Inventory, visit func(uint64, []byte) error) error
	// FetchShared is nil unless the rebuild is for a restore.
	FetchShared FetchSharedFunc
	// HasLostRows is set by a RebuildFunc that succeeds without some rows.
	HasLostRows bool
}

// FetchSharedFunc calls visit for the entries from start on of the shared chain with the given size and root, which it
// takes from other companies and verifies.
type FetchSharedFunc func(
	ctx context.Context, start, size uint64, root chain.Hash, visit func(uint64, []byte) error,
) error

// RebuildFunc writes and commits the lost rows as they were at the storage's last flush.
type RebuildFunc func(context.Context, *Rebuild) error

// ClearParts empties further parts. None of their rows may have been read or written.
func (r *Rebuild) ClearParts(parts lsm.Parts) error { return r.tree.ClearParts(parts) }

// MergeRuns merges the committed rows of a keyspace, so that the order of its runs is that of the ledger again.
func (r *Rebuild) MergeRuns(keyspace byte) error { return r.tree.MergeRuns(keyspace) }

// CommitRows makes the written rows of a lane durable, and keeps its metadata, its attachments and the mark of its
// chain. It also commits added.
func (r *Rebuild) CommitRows(id ChainID, added ...lsm.Attachment) error {
	store := r.GetLane(id).State
	return store.BeginFlush(store.GetMetadata(), store.KeepAttachments(added...)...).Commit()
}

// rebuildState replaces lostFiles of the storage in a subdirectory, whose manifest is given.
func (l layout) rebuildState(
	ctx context.Context, name string, options Options, manifest *lsm.Manifest, lostFiles []blob.Descriptor,
	rebuild Rebuild, run RebuildFunc,
) (err error) {
	manifest, rebuild.Lost = manifest.RemoveFiles(lostFiles)
	if err := lsm.WriteManifest(l.fs, l.getStatePath(name), manifest); err != nil {
		return err
	}
	options.State.DisableBackgroundWork = true
	rebuild.Storage, err = openDirectory(l, name, options)
	if err != nil {
		return err
	}
	if err := errors.Join(run(ctx, &rebuild), rebuild.Close()); err != nil {
		return fmt.Errorf("rebuild %d lost state files, such as %s: %w", len(lostFiles), lostFiles[0].GetName(), err)
	}
	return nil
}

// ListCopiesFunc returns other nodes' copies of a segment of the shared chain.
type ListCopiesFunc func(ctx context.Context, number uint64) []chain.OpenCopyFunc

// FinishWithRebuild is Finish for a copy that lacks lostFiles, because no node has them intact.
func (i *Incoming) FinishWithRebuild(
	ctx context.Context, lostFiles []blob.Descriptor, sources []SalvageSource, listCopies ListCopiesFunc,
	run RebuildFunc,
) error {
	if err := i.finishChains(ctx); err != nil {
		return err
	}
	rebuild := Rebuild{Sources: sources}
	rebuild.ReadLaterSharedEntries = func(ctx context.Context, source *Inventory, visit func(uint64, []byte) error) error {
		directory := i.layout.fs.PathJoin(i.layout.getPath(incomingName), "later-shared")
		err := i.readLaterSharedEntries(ctx, directory, source, listCopies, visit)
		return errors.Join(err, i.layout.fs.RemoveAll(directory))
	}
	return i.layout.rebuildState(ctx, incomingName, i.options, i.inventory.Manifest.State, lostFiles, rebuild, run)
}

// readLaterSharedEntries copies the last segments of source to directory, and reads them there.
func (i *Incoming) readLaterSharedEntries(
	ctx context.Context, directory string, source *Inventory, listCopies ListCopiesFunc,
	visit func(uint64, []byte) error,
) error {
	own, mark := i.inventory.Manifest.Marks[SharedChain], source.Manifest.Marks[SharedChain]
	segments := omitSizes(source.Segments[SharedChain])
	copied, err := chain.BeginCopy(i.layout.fs, directory, mark, segments, nil)
	for number := own.GetSealedCount(); number < mark.GetSealedCount() && err == nil; number++ {
		err = copied.WriteSegment(segments[number], listCopies(ctx, number))
	}
	if err == nil {
		err = copied.WriteActiveSegment(listCopies(ctx, mark.GetSealedCount()))
	}
	if err != nil {
		return err
	}
	opened, err := chain.Open(i.layout.fs, directory, mark, chain.Options{})
	if err != nil {
		return err
	}
	root, err := opened.GetRootAt(ctx, own.GetSize())
	if err == nil && root != own.GetRoot() {
		err = fmt.Errorf("the source has another shared chain at size %d", own.GetSize())
	}
	if err == nil {
		err = opened.Read(ctx, own.GetSize(), mark.GetSize(), visit)
	}
	return errors.Join(err, opened.Close())
}
