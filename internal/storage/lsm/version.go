package lsm

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/damage"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

// Version is a manifest whose files stay on the disk until its last reference is released. Its reads return
// expired rows like any others.
type Version struct {
	*Manifest
	referenceCount atomic.Int64
}

func newVersion(manifest *Manifest) *Version {
	for held := range manifest.iterateFiles {
		held.versionCount.Add(1)
	}
	version := &Version{Manifest: manifest}
	version.referenceCount.Store(1)
	return version
}

// TryRetain adds a reference, unless the last one has been released.
func (v *Version) TryRetain() bool {
	for count := v.referenceCount.Load(); count > 0; count = v.referenceCount.Load() {
		if v.referenceCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

// Release removes a reference. It does no I/O.
func (v *Version) Release() {
	if v.referenceCount.Add(-1) == 0 {
		for held := range v.iterateFiles {
			held.release()
		}
	}
}

// MayContain is false if the key ranges and the resident filters exclude key. It does no I/O.
func (m *Manifest) MayContain(key []byte) bool {
	candidates := make([]*table.Reader, 0, 16)
	for _, searched := range m.keyspaces[GetKeyspace(key)].runs {
		if candidate := searched.findTable(key); candidate != nil {
			candidates = append(candidates, candidate.Reader)
		}
	}
	return len(candidates) > 0 && table.MayContainAny(candidates, table.HashKey(key))
}

// ReadRow returns the newest row of key, with a copy of its value. An absent key gives a deletion.
func (v *Version) ReadRow(key []byte) (table.Row, error) {
	keyspace := &v.keyspaces[GetKeyspace(key)]
	probe, absent := keyspace.filter.newProbe(key), table.Row{Key: key, IsDeleted: true}
	for _, searched := range keyspace.runs {
		candidate, err := probe.findTable(searched)
		if err != nil {
			return absent, err
		}
		if candidate == nil {
			continue
		}
		row, found, err := candidate.FindRow(key)
		if err != nil {
			return absent, err
		}
		if found {
			return row, nil
		}
	}
	return absent, nil
}

// GetKeyspaceBytes returns the size of a keyspace's tables.
func (m *Manifest) GetKeyspaceBytes(keyspace byte) (byteCount int64) {
	for _, counted := range m.keyspaces[keyspace].runs {
		byteCount += counted.contentBytes
	}
	return byteCount
}

// ListAttachments returns the names of a lane's attachments, in the order of its last commit.
func (m *Manifest) ListAttachments(laneIndex int) []string {
	var names []string
	for _, attachment := range m.lanes[laneIndex].attachments {
		names = append(names, attachment.name)
	}
	return names
}

func (l lane) findAttachment(name string) (attachmentFile, error) {
	index := slices.IndexFunc(l.attachments, func(attachment attachmentFile) bool { return attachment.name == name })
	if index < 0 {
		return attachmentFile{}, fmt.Errorf("attachment %q has not been committed", name)
	}
	return l.attachments[index], nil
}

// ReadAttachment passes an attachment to read, and then verifies it. After a repair it calls read again.
func (v *Version) ReadAttachment(laneIndex int, name string, read func(content io.Reader, size int64) error) error {
	attachment, err := v.lanes[laneIndex].findAttachment(name)
	if err != nil {
		return err
	}
	return attachment.readSequentially(func(source vfs.File) error {
		return blob.ReadContent(source, attachment.Descriptor, func(content io.Reader) error {
			return read(content, attachment.ContentBytes)
		})
	})
}

// CopyFile writes one of ListFiles to output as it is, with zeros for what cannot be read. If the file turns out to be
// damaged, CopyFile then repairs it or sets the tree's error.
func (v *Version) CopyFile(descriptor blob.Descriptor, output io.Writer) error {
	for copied := range v.iterateFiles {
		if copied.Descriptor != descriptor {
			continue
		}
		err := copied.readOnce(func(handle vfs.File) error {
			source := io.NewSectionReader(damage.SalvagingReader{File: handle}, 0, descriptor.GetFileBytes())
			return blob.Verify(io.TeeReader(source, output), descriptor)
		})
		if errors.Is(err, damage.ErrDamaged) {
			return copied.Repair(err)
		}
		return err
	}
	return fmt.Errorf("the state has no file %s", descriptor.GetName())
}
