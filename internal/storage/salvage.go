package storage

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/damage"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
)

// FindSalvageableInventory returns the inventory of a discarded storage in directory that has a missing or damaged
// file of the state and a manifest that isUsable accepts, or nil. A storage that was discarded with intact files would
// fail again in the same way, unless DiscardAsReusable has discarded it.
func FindSalvageableInventory(fs vfs.FS, directory string, isUsable func(*Manifest) bool) *Inventory {
	paths := layout{fs: fs, directory: directory}
	for _, name := range slices.Backward(paths.listDiscardedNames()) {
		isDamaged := func(file blob.Descriptor) bool { return paths.getStateDirectory(name).VerifyFile(file) != nil }
		inventory, err := paths.readInventory(name)
		if err != nil || !isUsable(inventory.Manifest) {
			continue
		}
		_, manifestErr := lsm.ReadManifest(fs, paths.getStatePath(name))
		if manifestErr != nil || paths.isReusable(name) ||
			slices.ContainsFunc(inventory.Manifest.State.ListFiles(), isDamaged) {
			return inventory
		}
	}
	return nil
}

// ListSalvageSources returns the current and the discarded storages in directory that have an intact manifest.
func ListSalvageSources(fs vfs.FS, directory string) (sources []SalvageSource) {
	paths := layout{fs: fs, directory: directory}
	for _, name := range paths.listLocalNames() {
		// The current storage may be open, and then repairs its own files.
		if source, err := paths.openSalvageSource(name, name != currentName); err == nil {
			sources = append(sources, source)
		}
	}
	return sources
}

// ListSalvageSources returns the sources in the directory of the storage.
func (s *Storage) ListSalvageSources() []SalvageSource {
	return ListSalvageSources(s.layout.fs, s.layout.directory)
}

// salvageRepairMutex serializes the repairs of files in closed storages, which several nodes can be reading.
var salvageRepairMutex sync.Mutex

func (l layout) openSalvageSource(name string, mayRepair bool) (SalvageSource, error) {
	directory := l.getStateDirectory(name)
	repairFile := func(descriptor blob.Descriptor) error {
		if !mayRepair {
			return ErrDamaged
		}
		salvageRepairMutex.Lock()
		defer salvageRepairMutex.Unlock()
		return directory.Repair(descriptor)
	}
	inventory, err := l.readInventory(name)
	visitKeyspace := func(_ context.Context, keyspace byte, visit func(lsm.Fragment) error) error {
		return inventory.Manifest.State.SalvageKeyspace(directory, keyspace, repairFile, visit)
	}
	return SalvageSource{Inventory: inventory, Name: name, VisitKeyspace: visitKeyspace}, err
}

// CompleteSegments replaces each segment whose catalog record was damaged with that of any of sources.
func (i *Inventory) CompleteSegments(sources []SalvageSource) {
	for _, id := range ChainIDs {
		for _, source := range sources {
			for number := range min(len(i.Segments[id]), len(source.Segments[id])) {
				if own := &i.Segments[id][number]; own.End == 0 {
					own.Segment = source.Segments[id][number].Segment
				}
			}
		}
	}
}

// readInventory returns the inventory of the closed storage in a subdirectory.
func (l layout) readInventory(name string) (*Inventory, error) {
	stateManifest, err := lsm.SalvageManifest(l.fs, l.getStatePath(name))
	inventory := &Inventory{}
	if err == nil {
		inventory.Manifest, err = NewManifest(stateManifest)
	}
	if err == nil {
		err = inventory.Manifest.CheckIsComplete()
	}
	for _, id := range ChainIDs {
		if err != nil {
			break
		}
		err = chain.VisitCatalog(l.fs, l.getChainPath(name, id), inventory.Manifest.Marks[id],
			func(segment chain.Segment, fileBytes int64) {
				inventory.Segments[id] = append(inventory.Segments[id], SegmentSize{Segment: segment, Size: fileBytes})
			})
	}
	return inventory, err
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

// SalvagePrivateEntries is chain.SalvageEntries for the discarded storage in path.
func SalvagePrivateEntries(
	ctx context.Context, fs vfs.FS, path string, start uint64, visit func(index uint64, entry []byte) error,
) error {
	paths := layout{fs: fs, directory: path}
	var mark *chain.Mark
	if inventory, err := paths.readInventory(""); err == nil {
		mark = inventory.Manifest.Marks[PrivateChain]
	}
	return chain.SalvageEntries(ctx, fs, paths.getChainPath("", PrivateChain), mark, start, visit)
}
