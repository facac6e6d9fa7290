package storage

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// Inventory lists what a copy of one flush consists of.
type Inventory struct {
	Manifest   *Manifest
	StateFiles []StateFile
	// Segments lists the sealed segments of each chain, by ChainID.
	Segments [chainCount][]SegmentSize
}

// StateFile is one file of a state checkpoint.
type StateFile struct {
	Name string
	Size int64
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
	directory      string
	activeSegments [chainCount]chain.SegmentFile
}

// snapshotCount names snapshot directories uniquely across reopened storages.
var snapshotCount atomic.Uint64

// CreateSnapshot returns a snapshot of the last committed flush.
func (s *Storage) CreateSnapshot() (*Snapshot, error) {
	if err := s.Err(); err != nil {
		return nil, err
	}
	parent := s.layout.getPath(snapshotsName)
	if err := durable.CreateDirectory(s.layout.fs, parent); err != nil {
		return nil, err
	}
	snapshot := &Snapshot{layout: s.layout, directory: s.layout.fs.PathJoin(parent, strconv.FormatUint(snapshotCount.Add(1), 10))}
	err := s.pinFlush(snapshot)
	if err == nil {
		err = errors.Join(snapshot.listStateFiles(), snapshot.listSegments(s, PrivateChain), snapshot.listSegments(s, SharedChain))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create a snapshot: %w", err), snapshot.Close())
	}
	return snapshot, nil
}

func (s *Storage) pinFlush(snapshot *Snapshot) (err error) {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if snapshot.Manifest = s.manifest.Load(); snapshot.Manifest.Marks[PrivateChain] == nil {
		return errors.New("the storage has never been flushed")
	}
	for id, mark := range snapshot.Manifest.Marks {
		if snapshot.activeSegments[id], err = s.GetChain(ChainID(id)).OpenLocalSegment(mark.GetSealedCount()); err != nil {
			return err
		}
	}
	return s.State.CreateCheckpoint(snapshot.directory)
}

func (s *Snapshot) listStateFiles() error {
	names, err := s.layout.fs.List(s.directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		info, err := s.layout.fs.Stat(s.layout.fs.PathJoin(s.directory, name))
		if err != nil {
			return err
		}
		s.StateFiles = append(s.StateFiles, StateFile{Name: name, Size: info.Size()})
	}
	return nil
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

// OpenStateFile opens StateFiles[position].
func (s *Snapshot) OpenStateFile(position int) (chain.SegmentFile, error) {
	return chain.OpenFile(s.layout.fs, s.layout.fs.PathJoin(s.directory, s.StateFiles[position].Name))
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
func (s *Snapshot) Close() error {
	err := s.layout.fs.RemoveAll(s.directory)
	for _, file := range s.activeSegments {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
