package storage

import (
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/damage"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
)

// FindSalvageableInventory returns the inventory of a discarded storage in directory that has a missing or damaged
// state file and a manifest that isUsable accepts, or nil. A storage that was discarded with intact state files would
// fail again in the same way.
func FindSalvageableInventory(fs vfs.FS, directory string, isUsable func(*Manifest) bool) *Inventory {
	paths := layout{fs: fs, directory: directory}
	for _, name := range slices.Backward(paths.listDiscardedNames()) {
		isDamaged := func(file blob.Descriptor) bool { return paths.getStateDirectory(name).VerifyFile(file) != nil }
		inventory, err := paths.readInventory(name)
		if err == nil && isUsable(inventory.Manifest) &&
			slices.ContainsFunc(inventory.Manifest.State.ListFiles(), isDamaged) {
			return inventory
		}
	}
	return nil
}

// readInventory returns the inventory of the closed storage in a subdirectory.
func (l layout) readInventory(name string) (*Inventory, error) {
	stateManifest, err := lsm.ReadManifest(l.fs, l.getStatePath(name))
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
