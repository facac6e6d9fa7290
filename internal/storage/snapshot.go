package storage

import (
	"errors"
	"fmt"

	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
)

// Inventory lists what a copy of one flush consists of.
type Inventory struct {
	Manifest *Manifest
	// Segments lists the sealed segments of each chain, by ChainID.
	Segments [chainCount][]SegmentSize
}

// SegmentSize is a sealed segment with the length of its file, which is zero if
// the file is not on the local disk.
type SegmentSize struct {
	chain.Segment
	Size int64
}

// Snapshot pins the state files and active segments of one flush. Sealed
// segments are immutable and need no pinning. It stays valid while the storage
// is written.
type Snapshot struct {
	Inventory

	layout         layout
	version        *lsm.Version
	activeSegments [chainCount]chain.SegmentFile
}

// CreateSnapshot returns a snapshot of each lane's last committed flush.
func (s *Storage) CreateSnapshot() (*Snapshot, error) {
	if err := s.Err(); err != nil {
		return nil, err
	}
	snapshot := &Snapshot{layout: s.layout, version: s.tree.AcquireVersion()}
	if err := snapshot.listContents(s); err != nil {
		return nil, errors.Join(fmt.Errorf("create a snapshot: %w", err), snapshot.Close())
	}
	return snapshot, nil
}

func (s *Snapshot) listContents(source *Storage) (err error) {
	s.Manifest, err = NewManifest(s.version.Manifest)
	if err == nil {
		err = s.Manifest.CheckIsComplete()
	}
	for _, id := range ChainIDs {
		if err == nil {
			s.activeSegments[id], err = source.GetChain(id).OpenLocalSegment(s.Manifest.Marks[id].GetSealedCount())
		}
		if err == nil {
			err = s.listSegments(source, id)
		}
	}
	return err
}

func (s *Snapshot) listSegments(source *Storage, id ChainID) error {
	sizes, err := source.GetChain(id).ListLocalSegments()
	if err != nil {
		return err
	}
	for number := range s.Manifest.Marks[id].GetSealedCount() {
		segment, err := source.GetChain(id).GetSegment(number)
		if err != nil {
			return err
		}
		s.Segments[id] = append(s.Segments[id], SegmentSize{Segment: segment, Size: sizes[number]})
	}
	return nil
}

// OpenStateFile opens one of the files that Manifest.State lists.
func (s *Snapshot) OpenStateFile(descriptor blob.Descriptor) (chain.SegmentFile, error) {
	return chain.OpenFile(s.layout.fs, s.layout.getStateDirectory(currentName).GetPath(descriptor))
}

// GetActiveSegment returns the active segment of a chain, up to its mark. The
// snapshot closes it.
func (s *Snapshot) GetActiveSegment(id ChainID) chain.SegmentFile {
	return filePrefix{SegmentFile: s.activeSegments[id], size: s.Manifest.Marks[id].GetActiveBytes()}
}

type filePrefix struct {
	chain.SegmentFile
	size int64
}

func (p filePrefix) GetSize() int64 { return p.size }

// Close releases the pinned files.
func (s *Snapshot) Close() (err error) {
	s.version.Release()
	for _, file := range s.activeSegments {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
