package storage

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
)

// Incoming assembles a copy of another node's snapshot beside the storage in a
// directory, which may stay open meanwhile. What an interrupted copy has stored
// is reused by the next. Calls for different files may run concurrently.
type Incoming struct {
	// Chains receives the segments of each chain, by ChainID.
	Chains [chainCount]*chain.Copy

	layout    layout
	options   Options
	inventory *Inventory
	// firstLocal is the number of leading segments that stay in the archive.
	firstLocal [chainCount]uint64
}

// BeginIncoming starts or resumes a copy of what inventory lists.
func BeginIncoming(ctx context.Context, fs vfs.FS, directory string, inventory *Inventory, options Options) (*Incoming, error) {
	incoming := &Incoming{layout: layout{fs: fs, directory: directory}, options: options, inventory: inventory}
	for _, id := range ChainIDs {
		segments := make([]chain.Segment, len(inventory.Segments[id]))
		for number, listed := range inventory.Segments[id] {
			segments[number] = listed.Segment
		}
		err := options.checkMark(id, inventory.Manifest.Marks[id])
		if err != nil {
			return nil, err
		}
		incoming.Chains[id], err = chain.BeginCopy(fs, incoming.layout.getChainPath(incomingName, id),
			inventory.Manifest.Marks[id], segments, options.GetSalt(id))
		if err == nil {
			incoming.firstLocal[id], err = countArchivedSegments(ctx, options.Archives[id], inventory.Segments[id])
		}
		if err != nil {
			return nil, fmt.Errorf("%s chain: %w", id, err)
		}
	}
	stateDirectory := incoming.layout.getStateDirectory(incomingName)
	if err := durable.CreateDirectory(fs, stateDirectory.Path); err != nil {
		return nil, err
	}
	return incoming, stateDirectory.RemoveUnlistedFiles(inventory.Manifest.State.ListFiles())
}

// countArchivedSegments returns how many leading segments the source has moved
// to an archive that this node can read too. Segments are archived in order, so
// the last of them stands for all.
func countArchivedSegments(ctx context.Context, archive chain.Archive, segments []SegmentSize) (uint64, error) {
	count := 0
	for count < len(segments) && segments[count].Size == 0 {
		count++
	}
	if archive == nil || count == 0 {
		return 0, nil
	}
	file, err := archive.OpenSegment(ctx, segments[count-1].Segment)
	if errors.Is(err, chain.ErrNotArchived) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	return uint64(count), file.Close()
}

// ListRequiredSegments returns the sealed segments that the copy must hold locally.
func (i *Incoming) ListRequiredSegments(id ChainID) []SegmentSize {
	return i.inventory.Segments[id][i.firstLocal[id]:]
}

// ReuseSegment takes a sealed segment from the local disk if it is there, and
// reports whether it was. mustVerify extends the full verification of discarded
// segments to current ones.
func (i *Incoming) ReuseSegment(ctx context.Context, id ChainID, segment chain.Segment, mustVerify bool) bool {
	target := i.Chains[id]
	return target.HasSegment(ctx, segment) ||
		target.LinkSegment(ctx, segment, i.layout.getChainPath(currentName, id), mustVerify) ||
		target.LinkSegment(ctx, segment, i.layout.getChainPath(discardedName, id), true)
}

// ReuseStateFile takes a state file from the local disk if it is there and intact, and reports whether it was.
func (i *Incoming) ReuseStateFile(descriptor blob.Descriptor) bool {
	fs, path := i.layout.fs, i.layout.getStateDirectory(incomingName).GetPath(descriptor)
	if _, err := fs.Stat(path); err == nil {
		return true
	}
	current := i.layout.getStateDirectory(currentName)
	return current.VerifyFile(descriptor) == nil && fs.Link(current.GetPath(descriptor), path) == nil
}

// WriteStateFile verifies and stores one of the files that the state's manifest lists.
func (i *Incoming) WriteStateFile(descriptor blob.Descriptor, source io.Reader) error {
	directory := i.layout.getStateDirectory(incomingName)
	if err := directory.Receive(descriptor, source); err != nil {
		return err
	}
	return durable.SyncDirectory(directory.FS, directory.Path)
}

// Finish verifies that the copy is complete. After it succeeds, Install makes the copy current.
func (i *Incoming) Finish(ctx context.Context) error {
	for _, id := range ChainIDs {
		if err := i.Chains[id].Finish(ctx, i.firstLocal[id]); err != nil {
			return fmt.Errorf("%s chain: %w", id, err)
		}
	}
	// Release 0.1.0 may have begun the copy.
	if err := i.layout.fs.RemoveAll(i.layout.getPebblePath(incomingName)); err != nil {
		return err
	}
	if err := lsm.WriteManifest(i.layout.fs, i.layout.getStatePath(incomingName), i.inventory.Manifest.State); err != nil {
		return err
	}
	options := i.options
	options.State.DisableBackgroundWork = true
	opened, err := openDirectory(i.layout, incomingName, options)
	if err != nil {
		return err
	}
	return opened.Close()
}
