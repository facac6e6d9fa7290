package lsm

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/damage"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

// Parts selects keyspaces, and the attachments of lanes.
type Parts struct {
	Keyspaces   []byte
	Attachments [LaneCount]bool
}

// RemoveFiles returns the manifest without the parts that have one of lostFiles, and those parts. A disk filter is
// no such part, because maintenance builds it again.
func (m *Manifest) RemoveFiles(lostFiles []blob.Descriptor) (*Manifest, Parts) {
	isLost := func(listed *file) bool { return slices.Contains(lostFiles, listed.Descriptor) }
	reduced, lost := new(*m), Parts{}
	for index, keyspace := range m.keyspaces {
		if slices.ContainsFunc(listTables(keyspace.runs), func(listed *tableFile) bool { return isLost(listed.file) }) {
			lost.Keyspaces = append(lost.Keyspaces, byte(index))
		}
		if slices.ContainsFunc(keyspace.filter.shards, func(shard filterShard) bool { return isLost(shard.file) }) {
			reduced.keyspaces[index].filter = diskFilter{}
		}
	}
	for index, lane := range m.lanes {
		lost.Attachments[index] = slices.ContainsFunc(lane.attachments,
			func(attachment attachmentFile) bool { return isLost(attachment.file) })
	}
	reduced.clearParts(lost)
	return reduced, lost
}

func (m *Manifest) clearParts(parts Parts) {
	for _, index := range parts.Keyspaces {
		m.keyspaces[index] = keyspace{expiry: m.keyspaces[index].expiry}
	}
	for index, isSelected := range parts.Attachments {
		if isSelected {
			m.lanes[index].attachments = nil
		}
	}
}

// ClearParts durably empties parts. The tree must have Options.DisableBackgroundWork.
func (t *Tree) ClearParts(parts Parts) error {
	return t.editManifest(func(manifest *Manifest) error {
		manifest.clearParts(parts)
		return nil
	})
}

// MergeRuns merges all runs of a keyspace into one. The tree must have Options.DisableBackgroundWork.
func (t *Tree) MergeRuns(index byte) error {
	version := t.AcquireVersion()
	defer version.Release()
	merged := version.keyspaces[index]
	if len(merged.runs) < 2 {
		return nil
	}
	return t.runMerge(context.Background(), &merge{keyspaceIndex: index, expiry: merged.expiry, inputs: merged.runs})
}

// FragmentKind is the type of a Fragment. Nodes exchange its values.
type FragmentKind byte

const (
	// FragmentRunEnd follows each run. The rows of later runs were written later.
	FragmentRunEnd FragmentKind = iota
	// FragmentRow is an intact row that is no deletion.
	FragmentRow
	// FragmentGap means that the run has lost rows whose keys are at least Key and at most Value.
	FragmentGap
)

// Fragment is one item of what is left of a damaged keyspace.
type Fragment struct {
	Kind       FragmentKind
	Key, Value []byte
}

// SalvageKeyspace calls visit with the fragments of a keyspace whose files are in directory, oldest run first. A
// fragment is valid only during the call. repairFile is called once for each damaged file.
func (m *Manifest) SalvageKeyspace(
	directory blob.Directory, index byte, repairFile func(blob.Descriptor) error, visit func(Fragment) error,
) error {
	visitRow := func(row *table.Row) error {
		if row.IsDeleted {
			return nil
		}
		return visit(Fragment{Kind: FragmentRow, Key: row.Key, Value: row.Value})
	}
	visitGap := func(firstKey, lastKey []byte) error {
		return visit(Fragment{Kind: FragmentGap, Key: firstKey, Value: lastKey})
	}
	for _, salvaged := range slices.Backward(m.keyspaces[index].runs) {
		for _, listed := range salvaged.tables {
			source := &salvagedFile{directory: directory, descriptor: listed.file.Descriptor, repairFile: repairFile}
			err := table.NewReader(source, listed.file.Number, listed.Layout).SalvageRows(visitRow, visitGap)
			source.closeHandle()
			if err != nil {
				return err
			}
		}
		if err := visit(Fragment{Kind: FragmentRunEnd}); err != nil {
			return err
		}
	}
	return nil
}

// salvagedFile is the table.Source of a file that belongs to no open tree.
type salvagedFile struct {
	directory  blob.Directory
	descriptor blob.Descriptor
	// repairFile is nil after its call.
	repairFile func(blob.Descriptor) error
	handle     vfs.File
}

func (f *salvagedFile) ReadAt(buffer []byte, offset int64) error {
	if f.handle == nil {
		handle, err := f.directory.FS.Open(f.directory.GetPath(f.descriptor))
		if err != nil {
			return err
		}
		f.handle = handle
	}
	return damage.ReadAt(f.handle, buffer, offset)
}

func (f *salvagedFile) Repair(cause error) error {
	repairFile := f.repairFile
	if repairFile == nil {
		return cause
	}
	f.repairFile = nil
	f.closeHandle()
	if err := repairFile(f.descriptor); err != nil {
		return errors.Join(cause, err)
	}
	return nil
}

func (f *salvagedFile) closeHandle() {
	if f.handle != nil {
		_ = f.handle.Close() // It was only read.
		f.handle = nil
	}
}
