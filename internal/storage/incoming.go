package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/state"
)

// verificationCacheBytes is the state cache while Finish scans the copy.
const verificationCacheBytes = 16 << 20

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
		var err error
		incoming.Chains[id], err = chain.BeginCopy(fs, incoming.layout.getChainPath(incomingName, id),
			inventory.Manifest.Marks[id], segments, options.GetSalt(id))
		if err == nil {
			incoming.firstLocal[id], err = countArchivedSegments(ctx, options.Archives[id], inventory.Segments[id])
		}
		if err != nil {
			return nil, fmt.Errorf("%s chain: %w", id, err)
		}
	}
	return incoming, incoming.removeUnlistedStateFiles()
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

func (i *Incoming) getStateFilePath(name string) string {
	return i.layout.fs.PathJoin(i.layout.getStatePath(incomingName), name)
}

func (i *Incoming) removeUnlistedStateFiles() error {
	fs, directory := i.layout.fs, i.layout.getStatePath(incomingName)
	isListed := map[string]bool{}
	for _, file := range i.inventory.StateFiles {
		if file.Name != fs.PathBase(file.Name) || file.Name == "." || file.Name == ".." {
			return fmt.Errorf("state file name %q is not a plain file name", file.Name)
		}
		isListed[file.Name] = true
	}
	if err := durable.CreateDirectory(fs, directory); err != nil {
		return err
	}
	names, err := fs.List(directory)
	for _, name := range names {
		if !isListed[name] {
			err = errors.Join(err, fs.RemoveAll(i.getStateFilePath(name)))
		}
	}
	return err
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

// OpenStateFile opens what an earlier copy stored under name.
func (i *Incoming) OpenStateFile(name string) (chain.SegmentFile, error) {
	return chain.OpenFile(i.layout.fs, i.getStateFilePath(name))
}

// WriteStateFile stores one of the inventory's state files.
func (i *Incoming) WriteStateFile(file StateFile, source io.Reader) error {
	return durable.WriteFile(i.layout.fs, i.getStateFilePath(file.Name), func(writer io.Writer) error {
		_, err := io.CopyN(writer, source, file.Size)
		return err
	})
}

// Finish verifies that the copy is complete, and reads every state row. After
// it succeeds, Install makes the copy current.
func (i *Incoming) Finish(ctx context.Context) error {
	for _, id := range ChainIDs {
		if err := i.Chains[id].Finish(ctx, i.firstLocal[id]); err != nil {
			return fmt.Errorf("%s chain: %w", id, err)
		}
	}
	options := i.options
	options.State = state.Options{CacheBytes: verificationCacheBytes, DisableBackgroundWork: true}
	opened, err := openDirectory(i.layout, incomingName, options)
	if err != nil {
		return err
	}
	if !bytes.Equal(opened.State.GetMetadata(), i.inventory.Manifest.Encode()) {
		err = fmt.Errorf("%w: the state files belong to another flush", ErrDamaged)
	}
	return errors.Join(err, opened.verifyState(ctx), opened.Close())
}
