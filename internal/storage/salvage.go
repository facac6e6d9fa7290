package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/damage"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
)

// FetchRecordFunc returns the catalog record of a segment from another node.
type FetchRecordFunc func(id ChainID, number uint64) (chain.Segment, error)

// ListDiscardedInventories returns the inventories of the discarded storages in directory whose manifest isUsable
// accepts, the longest private chain first. Their other files may be damaged. It lists only reusable ones.
func ListDiscardedInventories(
	ctx context.Context, fs vfs.FS, directory string, options Options, isUsable func(*Manifest) bool,
	fetchRecord FetchRecordFunc,
) (inventories []*Inventory, failures error) {
	paths := layout{fs: fs, directory: directory}
	for _, name := range paths.listDiscardedNames() {
		manifest, err := paths.readManifest(name)
		if err != nil || manifest.CheckIsComplete() != nil || !isUsable(manifest) || !paths.isReusable(name) {
			continue
		}
		inventory := &Inventory{Manifest: manifest}
		for _, id := range ChainIDs {
			files := chain.Files{
				FS: fs, Directory: paths.getChainPath(name, id), Archive: options.Archives[id],
				FetchRecord: func(number uint64) (chain.Segment, error) { return fetchRecord(id, number) },
			}
			err = errors.Join(err, inventory.readSegments(ctx, id, files))
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", name, err))
			continue
		}
		inventories = append(inventories, inventory)
	}
	slices.SortStableFunc(inventories, func(a, b *Inventory) int {
		return cmp.Compare(b.Manifest.Marks[PrivateChain].GetSize(), a.Manifest.Marks[PrivateChain].GetSize())
	})
	return inventories, failures
}

// readManifest returns the manifest of the closed storage in a subdirectory.
func (l layout) readManifest(name string) (*Manifest, error) {
	stateManifest, err := lsm.SalvageManifest(l.fs, l.getStatePath(name), l.getManifestCopyPath(name))
	if err != nil {
		return nil, err
	}
	return NewManifest(stateManifest)
}

func (i *Inventory) readSegments(ctx context.Context, id ChainID, files chain.Files) error {
	sealedCount := i.Manifest.Marks[id].GetSealedCount()
	i.Segments[id] = make([]SegmentSize, sealedCount)
	err := files.VisitSegments(ctx, sealedCount, func(segment chain.Segment, _ bool) error {
		i.Segments[id][segment.Number] = SegmentSize{Segment: segment, Size: files.GetFileBytes(segment.Number)}
		return nil
	})
	omitRequestedCopies(i.Segments[id], files.IsRequestedCopy)
	return err
}

// FindDiscardedRecord returns the catalog record of a segment from any discarded storage.
func (s *Storage) FindDiscardedRecord(id ChainID, number uint64) (segment chain.Segment, found bool) {
	for _, name := range s.layout.listDiscardedNames() {
		files := chain.Files{FS: s.layout.fs, Directory: s.layout.getChainPath(name, id)}
		if segment, err := files.ReadRecord(number); err == nil {
			return segment, true
		}
	}
	return segment, false
}

// ReadStateFile calls read with the best copy of a state file that this storage or a discarded one has. The copy may
// be damaged.
func (s *Storage) ReadStateFile(descriptor blob.Descriptor, read func(io.Reader) error) error {
	return s.layout.readStateFile(descriptor, read)
}

func (l layout) readStateFile(descriptor blob.Descriptor, read func(io.Reader) error) error {
	path, _ := l.findStateFile(descriptor)
	if path == "" {
		return fmt.Errorf("the node has no state file %s", descriptor.GetName())
	}
	file, err := l.fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return read(io.NewSectionReader(damage.SalvagingReader{File: file}, 0, descriptor.GetFileBytes()))
}

// findStateFile returns the path of an intact local copy, or else of a damaged one, or else "".
func (l layout) findStateFile(descriptor blob.Descriptor) (path string, isIntact bool) {
	for _, name := range l.listLocalNames() {
		directory := l.getStateDirectory(name)
		if _, err := l.fs.Stat(directory.GetPath(descriptor)); err != nil {
			continue
		}
		path = directory.GetPath(descriptor)
		if directory.VerifyFile(descriptor) == nil {
			return path, true
		}
	}
	return path, false
}

func (l layout) listLocalNames() []string {
	return append([]string{currentName}, l.listDiscardedNames()...)
}
