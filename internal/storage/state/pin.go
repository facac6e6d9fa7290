package state

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/storage/rowtable"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

// PinnableView is a View that can outlive its Store and the process.
type PinnableView struct {
	*View
	laneIndex int
	// residentDelta holds the resident rows that the view's files lack.
	residentDelta *rowtable.Delta
}

// NewPinnableView is NewView for a store with resident rows. It copies one bit for each of those.
func (s *Store) NewPinnableView() *PinnableView {
	view := &PinnableView{View: s.NewView(), laneIndex: s.laneIndex}
	view.residentDelta = s.resident.CaptureDelta(view.residentSnapshot, view.listResidentFiles())
	return view
}

func (v *PinnableView) listResidentFiles() []string {
	return listResidentFiles(v.version.Manifest, v.laneIndex)
}

// Pin stores the resident rows, the rows of keyspaces and metadata in the new directory, for OpenPin. It writes only
// the unflushed rows, and links the store's files. After a failure or a crash the directory is invalid.
func (v *PinnableView) Pin(directory string, keyspaces, metadata []byte) error {
	if err := v.retainVersion(); err != nil {
		return err
	}
	defer v.version.Release()
	batch := &lsm.Batch{LaneIndex: v.laneIndex, Metadata: metadata, Expiries: v.expiries}
	for _, name := range v.listResidentFiles() {
		batch.Attachments = append(batch.Attachments, Attachment{Name: name})
	}
	batch.Attachments = append(batch.Attachments,
		Attachment{Name: v.residentDelta.GetFileName(), Write: v.residentDelta.WriteFile})
	batch.Rows = func(yield func(table.Row, error) bool) {
		for row, err := range v.unflushed.iterateRows {
			if slices.Contains(keyspaces, lsm.GetKeyspace(row.Key)) && !yield(row, err) {
				return
			}
		}
	}
	return v.tree.Pin(v.version, directory, keyspaces, batch)
}

// Pin is a view that PinnableView.Pin has stored. It is safe for concurrent use.
type Pin struct {
	Metadata     []byte
	ResidentRows *rowtable.FileSet
	view         *View
}

// OpenPin reads only the manifest in directory. laneIndex and layout are those of the pinned store.
func OpenPin(fs vfs.FS, directory string, laneIndex int, layout rowtable.Layout) (*Pin, error) {
	tree, err := lsm.OpenPinned(fs, directory)
	if err != nil {
		return nil, err
	}
	view := &View{tree: tree, version: tree.AcquireVersion()}
	for keyspace := range view.expiries {
		view.expiries[keyspace] = view.version.GetExpiry(byte(keyspace))
	}
	names := listResidentFiles(view.version.Manifest, laneIndex)
	rows, err := rowtable.OpenFileSet(layout, names, newRowFileOpener(view.version, laneIndex))
	if err != nil {
		return nil, errors.Join(err, tree.Close())
	}
	return &Pin{Metadata: view.version.GetMetadata(laneIndex), ResidentRows: rows, view: view}, nil
}

// NewIterator is Store.NewIterator for the pinned rows.
func (p *Pin) NewIterator(start, end []byte) *Iterator { return p.view.NewIterator(start, end) }

// Close closes the files, and leaves them on the disk.
func (p *Pin) Close() error { return p.view.tree.Close() }
