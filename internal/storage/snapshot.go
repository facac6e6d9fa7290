package storage

import (
	"fmt"
	"io"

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
// the file is not on the local disk, or is a requested copy among archived segments.
type SegmentSize struct {
	chain.Segment
	Size int64
}

// Snapshot pins the state files of one flush. Segments only grow, and need no pinning. It stays
// valid while the storage is written.
type Snapshot struct {
	Inventory
	version *lsm.Version
}

// CreateSnapshot returns a snapshot of each lane's last committed flush.
func (s *Storage) CreateSnapshot() (*Snapshot, error) {
	if err := s.Err(); err != nil {
		return nil, err
	}
	snapshot := &Snapshot{version: s.tree.AcquireVersion()}
	if err := snapshot.listContents(s); err != nil {
		snapshot.Close()
		return nil, fmt.Errorf("create a snapshot: %w", err)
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
	omitRequestedCopies(s.Segments[id], source.GetChain(id).IsRequestedCopy)
	return nil
}

// omitRequestedCopies zeroes the sizes of the requested copies within the archived prefix of segments. A copy of the
// storage skips only that prefix, because a later segment without a file may have been lost before its upload.
func omitRequestedCopies(segments []SegmentSize, isRequestedCopy func(number uint64) bool) {
	archivedCount := 0
	for index, segment := range segments {
		if segment.Size == 0 {
			archivedCount = index + 1
		} else if !isRequestedCopy(segment.Number) {
			break
		}
	}
	for index := range archivedCount {
		segments[index].Size = 0
	}
}

// CopyStateFile writes one of the files that Manifest.State lists to output. See lsm.Version.CopyFile.
func (s *Snapshot) CopyStateFile(descriptor blob.Descriptor, output io.Writer) error {
	return s.version.CopyFile(descriptor, output)
}

// Close releases the pinned files.
func (s *Snapshot) Close() { s.version.Release() }
