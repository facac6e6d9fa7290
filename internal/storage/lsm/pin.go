package lsm

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/blob"
)

// Pin creates a tree in the new directory that holds the keyspaces of version, and then commits batch to it. The
// tables, and the attachments that batch keeps, are hard links. They take space only once this tree has deleted them.
func (t *Tree) Pin(version *Version, directory string, keyspaces []byte, batch *Batch) error {
	pinned := &Manifest{nextFileNumber: version.nextFileNumber}
	for _, index := range keyspaces {
		pinned.keyspaces[index] = keyspace{expiry: version.keyspaces[index].expiry, runs: version.keyspaces[index].runs}
	}
	for _, attachment := range batch.Attachments {
		if attachment.Write == nil {
			kept, err := version.lanes[batch.LaneIndex].findAttachment(attachment.Name)
			if err != nil {
				return err
			}
			pinned.lanes[batch.LaneIndex].attachments = append(pinned.lanes[batch.LaneIndex].attachments, kept)
		}
	}
	target := blob.Directory{FS: t.files.FS, Path: directory}
	if err := durable.CreateDirectory(target.FS, directory); err != nil {
		return err
	}
	for _, linked := range pinned.ListFiles() {
		if err := vfs.LinkOrCopy(target.FS, t.files.GetPath(linked), target.GetPath(linked)); err != nil {
			return err
		}
	}
	if err := WriteManifest(target.FS, directory, pinned); err != nil {
		return err
	}
	tree, err := OpenPinned(target.FS, directory)
	if err != nil {
		return err
	}
	tree.options.Budget = t.options.Budget
	return errors.Join(tree.Commit(batch), tree.Close())
}

// OpenPinned opens the result of Tree.Pin. It takes no lock, never merges, and holds no filters in memory.
func OpenPinned(fs vfs.FS, directory string) (*Tree, error) {
	if _, err := fs.Stat(fs.PathJoin(directory, manifestFileName)); err != nil {
		return nil, err
	}
	tree := newTree(fs, directory, Options{}, io.NopCloser(nil))
	tree.files.onObsolete = func() {}
	return tree, tree.loadManifest()
}

// AttachmentReader reads an attachment at any offset, without verifying it. The file stays on the disk until Close.
type AttachmentReader struct{ *file }

// OpenAttachment does no I/O.
func (v *Version) OpenAttachment(laneIndex int, name string) (AttachmentReader, error) {
	attachment, err := v.lanes[laneIndex].findAttachment(name)
	if err == nil {
		attachment.versionCount.Add(1)
	}
	return AttachmentReader{attachment.file}, err
}

// Close must be called once.
func (r AttachmentReader) Close() { r.release() }
