package storage

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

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
	// chains receives the segments of each chain, by ChainID.
	chains [chainCount]*chain.Copy

	layout    layout
	options   Options
	inventory *Inventory
	// required and skipped divide the sealed segments into those that the copy holds, and those that stay in the archive.
	required, skipped [chainCount][]SegmentSize
	// unlisted has the leading skipped segments, of which only the last has been looked up.
	unlisted [chainCount][]SegmentSize
	// localMarks holds the marks of each local storage whose manifest is readable, by its name.
	localMarks map[string][chainCount]*chain.Mark
	// isArchiveDown reports that a lookup has met an outage, after which CanSkipSegment sends no request.
	isArchiveDown atomic.Bool
}

// BeginIncoming starts or resumes a copy of what inventory lists.
func BeginIncoming(ctx context.Context, fs vfs.FS, directory string, inventory *Inventory,
	options Options) (*Incoming, error) {
	incoming := &Incoming{layout: layout{fs: fs, directory: directory}, options: options, inventory: inventory}
	incoming.localMarks = map[string][chainCount]*chain.Mark{}
	for _, name := range incoming.layout.listLocalNames() {
		if manifest, err := incoming.layout.readManifest(name); err == nil {
			incoming.localMarks[name] = manifest.Marks
		}
	}
	for _, id := range ChainIDs {
		err := options.checkMark(id, inventory.Manifest.Marks[id])
		if err != nil {
			return nil, err
		}
		incoming.chains[id], err = chain.BeginCopy(fs, incoming.layout.getChainPath(incomingName, id),
			inventory.Manifest.Marks[id], omitSizes(inventory.Segments[id]), options.GetSalt(id))
		if err != nil {
			return nil, fmt.Errorf("%s chain: %w", id, err)
		}
		isSkipped := incoming.findSkippedSegments(ctx, id)
		for number, segment := range inventory.Segments[id] {
			if isSkipped[number] {
				incoming.skipped[id] = append(incoming.skipped[id], segment)
			} else {
				incoming.required[id] = append(incoming.required[id], segment)
			}
		}
	}
	stateDirectory := incoming.layout.getStateDirectory(incomingName)
	if err := durable.CreateDirectory(fs, stateDirectory.Path); err != nil {
		return nil, err
	}
	return incoming, stateDirectory.RemoveUnlistedFiles(inventory.Manifest.State.ListFiles())
}

func omitSizes(sized []SegmentSize) []chain.Segment {
	segments := make([]chain.Segment, len(sized))
	for index, listed := range sized {
		segments[index] = listed.Segment
	}
	return segments
}

// ReuseSegment takes a sealed segment from the local disk if it is there, and reports whether it was. It checks the
// checksums of a discarded storage's segment, and with mustCheck those of any other too.
func (i *Incoming) ReuseSegment(ctx context.Context, id ChainID, segment chain.Segment, mustCheck bool) bool {
	segment = i.chains[id].GetCommittedSegment(segment)
	linkSegment := func(name string) bool {
		return i.linkSegment(ctx, name, id, segment, mustCheck || name != currentName)
	}
	return i.chains[id].HasSegment(ctx, segment, mustCheck) || slices.ContainsFunc(i.layout.listLocalNames(), linkSegment)
}

func (i *Incoming) linkSegment(
	ctx context.Context, name string, id ChainID, segment chain.Segment, mustCheck bool,
) bool {
	return i.chains[id].LinkSegment(ctx, segment, i.layout.getChainPath(name, id), i.localMarks[name][id], mustCheck)
}

// ReuseDamagedSegment is ReuseSegment for a file of which only the header and the index must be intact. Without such
// a local file, it takes one of otherCopies.
func (i *Incoming) ReuseDamagedSegment(
	ctx context.Context, id ChainID, segment chain.Segment, otherCopies []chain.OpenCopyFunc,
) bool {
	linkSegment := func(name string) bool { return i.linkSegment(ctx, name, id, segment, false) }
	writeSegment := func(open chain.OpenCopyFunc) bool { return i.chains[id].WriteDamagedSegment(ctx, segment, open) }
	return ctx.Err() == nil &&
		(slices.ContainsFunc(i.layout.listLocalNames(), linkSegment) || slices.ContainsFunc(otherCopies, writeSegment))
}

// WriteLeastDamagedSegment stores the best of the local, remote and archived copies of a sealed segment that
// WriteSegment could not complete, and returns the digest for Options.DamagedSegmentDigests.
func (i *Incoming) WriteLeastDamagedSegment(
	ctx context.Context, id ChainID, segment chain.Segment, remoteCopies []chain.OpenCopyFunc,
) (string, error) {
	localCopies := i.layout.listLocalCopies(i.layout.listLocalNames(), id, segment.Number)
	if archive := i.options.Archives[id]; archive != nil {
		remoteCopies = append(slices.Clip(remoteCopies), chain.GetArchivedCopy(ctx, archive, segment))
	}
	return i.chains[id].WriteLeastDamagedSegment(ctx, segment, localCopies, remoteCopies)
}

// WriteRemainder is chain.Copy.WriteRemainder for the local, remote and archived copies.
func (i *Incoming) WriteRemainder(
	ctx context.Context, id ChainID, segment chain.Segment, remoteCopies []chain.OpenCopyFunc,
) (digest string, _ error) {
	localCopies := i.layout.listLocalCopies(i.layout.listLocalNames(), id, segment.Number)
	if archive := i.options.Archives[id]; archive != nil {
		remoteCopies = append(slices.Clip(remoteCopies), chain.GetArchivedCopy(ctx, archive, segment))
	}
	return i.chains[id].WriteRemainder(ctx, segment, slices.Concat(localCopies, remoteCopies))
}

// CheckKeepsLocalEntries returns an error if the copy's damaged segment lacks an entry that the current storage has.
func (i *Incoming) CheckKeepsLocalEntries(ctx context.Context, id ChainID, segment chain.Segment) error {
	mark := i.localMarks[currentName][id]
	if mark == nil {
		return nil
	}
	index, isDropped := i.chains[id].FindDroppedEntry(ctx, segment, i.layout.getChainPath(currentName, id), mark)
	if isDropped {
		return fmt.Errorf("%s may hold the last copy of %s entry %d, which the nodes have lost; keep it, and use another "+
			"directory", i.layout.directory, id, index)
	}
	return ctx.Err()
}

// WriteSegment verifies and stores a sealed or the active segment. It takes each block from the local disk, one of
// otherCopies or the archive.
func (i *Incoming) WriteSegment(ctx context.Context, id ChainID, number uint64,
	otherCopies []chain.OpenCopyFunc) error {
	copies := append(i.layout.listLocalCopies(append(i.layout.listLocalNames(), incomingName), id, number), otherCopies...)
	copies = append(copies, chain.GetTruncatedCopy(i.layout.fs, i.layout.getChainPath(currentName, id)))
	sealed := i.inventory.Segments[id]
	if number == uint64(len(sealed)) {
		return i.chains[id].WriteActiveSegment(copies)
	}
	if archive := i.options.Archives[id]; archive != nil {
		copies = append(copies, chain.GetArchivedCopy(ctx, archive, sealed[number].Segment))
	}
	return i.chains[id].WriteSegment(sealed[number].Segment, copies)
}

// ReuseStateFile takes a state file from the local disk if it is there and repairable, and reports whether it was.
func (i *Incoming) ReuseStateFile(descriptor blob.Descriptor) bool {
	directory := i.layout.getStateDirectory(incomingName)
	fs, path := directory.FS, directory.GetPath(descriptor)
	if directory.VerifyFile(descriptor) == nil || directory.Repair(descriptor) == nil {
		return true
	}
	_ = fs.Remove(path) // It is absent, or damaged beyond repair.
	localPath, isIntact := i.layout.findStateFile(descriptor)
	if isIntact {
		return fs.Link(localPath, path) == nil
	}
	repairFile := func(damaged io.Reader) error { return i.WriteStateFile(descriptor, damaged) }
	return i.layout.readStateFile(descriptor, repairFile) == nil
}

// WriteStateFile verifies and stores one of the files that the state's manifest lists.
func (i *Incoming) WriteStateFile(descriptor blob.Descriptor, source io.Reader) error {
	directory := i.layout.getStateDirectory(incomingName)
	if err := directory.Receive(descriptor, source); err != nil {
		return err
	}
	return durable.SyncDirectory(directory.FS, directory.Path)
}

func (i *Incoming) finishChains(ctx context.Context) error {
	for _, id := range ChainIDs {
		var firstLocal uint64
		if skipped := i.skipped[id]; len(skipped) > 0 {
			firstLocal = skipped[len(skipped)-1].Number + 1
		}
		for _, segment := range i.required[id] {
			if segment.Number < firstLocal {
				i.chains[id].KeepArchivedSegment(segment.Number)
			}
		}
		if err := i.chains[id].Finish(ctx, firstLocal); err != nil {
			return fmt.Errorf("%s chain: %w", id, err)
		}
	}
	// Release 0.1.0 may have begun the copy.
	return i.layout.fs.RemoveAll(i.layout.getPebblePath(incomingName))
}

// Finish verifies that the copy is complete. After it succeeds, Install makes the copy current.
func (i *Incoming) Finish(ctx context.Context) error {
	if err := i.finishChains(ctx); err != nil {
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
