package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
)

// Clone copies the closed storage in source to directory, and verifies the copy.
// It does not write to source. With options.FetchShared, it repairs damaged chains as CloneDiscarded does, and passes a
// segment that stays damaged to options.OnLostSegment.
func Clone(ctx context.Context, fs vfs.FS, source, directory string, options Options) error {
	from, to := layout{fs: fs, directory: source}, layout{fs: fs, directory: directory}
	stored, err := from.checkFormat(options.Identity)
	if err != nil {
		return err
	}
	name := currentName
	if isReady, _ := from.exists(readyName); isReady { // An Install was interrupted.
		name = readyName
	}
	if err := durable.CreateDirectory(fs, directory); err != nil {
		return err
	}
	exists, err := vfs.Clone(fs, fs, from.getPath(name), to.getPath(currentName), vfs.CloneSync)
	if err == nil && !exists {
		err = fmt.Errorf("%s holds no complete copy of a ledger", source)
	}
	if err != nil {
		return err
	}
	// Release 0.1.0 writes no manifest before its first flush. The migration checks that its state has no tables.
	_, pebbleErr := fs.Stat(to.getPebblePath(currentName))
	if err := to.runMigrations(stored, options); err != nil {
		return err
	}
	_, stateErr := fs.Stat(to.getStatePath(currentName))
	isUnflushed := stored.version == 1 && pebbleErr == nil && errors.Is(stateErr, os.ErrNotExist)
	if _, err := lsm.ReadManifest(fs, to.getStatePath(currentName)); err != nil && !isUnflushed {
		return err
	}
	// A repair can change a file that stays damaged, so the digest is that of the original.
	isListed := func(id ChainID, number uint64) bool {
		digest, err := chain.Files{FS: fs, Directory: from.getChainPath(name, id)}.ComputeDigest(ctx, number)
		return err == nil && slices.Contains(options.DamagedSegmentDigests, digest)
	}
	acceptListed := func(id ChainID, number uint64, cause error) bool {
		isAccepted := len(options.DamagedSegmentDigests) > 0 && isListed(id, number)
		if isAccepted {
			options.OnSegmentDamage(id, number, cause)
		}
		return isAccepted
	}
	err = to.verifyClone(ctx, options, func(_ *chain.Chain, id ChainID, number uint64, cause error) bool {
		return !options.RepairsListedSegments && acceptListed(id, number, cause)
	})
	if !errors.Is(err, ErrChainDamaged) || options.FetchShared == nil {
		return err
	}
	repairOptions := options
	repairOptions.RecentBytes, repairOptions.OnSegmentDamage = 0, nil
	refuseRebuild := func(context.Context, *Rebuild) error { return err }
	repairErr := to.discardCurrent()
	if repairErr == nil {
		repairErr = to.completeDiscardedCopy(ctx, repairOptions, refuseRebuild)
	}
	if repairErr != nil {
		return fmt.Errorf("%w; its repair has failed: %w", err, repairErr)
	}
	err = to.verifyClone(ctx, options, func(source *chain.Chain, id ChainID, number uint64, cause error) bool {
		if source.RepairSegment(ctx, number) == nil { // Only an open chain can derive a lost header.
			return true
		}
		if isAccepted := acceptListed(id, number, cause); isAccepted || options.OnLostSegment == nil {
			return isAccepted
		}
		options.OnLostSegment(id, number, cause)
		return true
	})
	if errors.Is(err, ErrChainDamaged) {
		return fmt.Errorf("%w; no other copy has it, and --accept-lost-segments restores the other entries", err)
	}
	return err
}

// ErrChainDamaged is wrapped by an error of Clone for a damaged segment or catalog.
var ErrChainDamaged = errors.New("chain is damaged")

// acceptDamageFunc reports whether a clone may keep a damaged segment, or has repaired it.
type acceptDamageFunc func(source *chain.Chain, id ChainID, number uint64, cause error) bool

func (l layout) verifyClone(ctx context.Context, options Options, acceptDamage acceptDamageFunc) error {
	opened, err := openDirectory(l, currentName, options)
	if err != nil {
		return err
	}
	err = opened.VerifyState(ctx, io.Discard)
	for _, id := range ChainIDs {
		if err != nil {
			break
		}
		if err = verifyChain(ctx, opened, id, acceptDamage); errors.Is(err, ErrDamaged) {
			err = fmt.Errorf("the %s %w: %w", id, ErrChainDamaged, err)
		}
	}
	if err == nil {
		err = opened.checkArchivedSegments(ctx, options)
		// A repair can fetch missing shared segments, which is worth its time only if no private one is missing.
		sizes, _ := opened.Private.ListLocalSegments() // checkArchivedSegments has reported a failure.
		if errors.Is(err, ErrDamaged) && options.Archives[SharedChain] == nil &&
			uint64(len(sizes)) == opened.Private.GetDurableSegmentCount() {
			err = fmt.Errorf("the %s %w: %w", SharedChain, ErrChainDamaged, err)
		}
	}
	return errors.Join(err, opened.Close(), durable.SyncDirectory(l.fs, l.directory))
}

// VerifyState checks the digest of every state file, and repairs those that parity can. It writes the files to output,
// which can limit the rate.
func (s *Storage) VerifyState(ctx context.Context, output io.Writer) error {
	version := s.tree.AcquireVersion()
	defer version.Release()
	for _, descriptor := range version.ListFiles() {
		if err := cmp.Or(ctx.Err(), version.CopyFile(descriptor, output)); err != nil {
			return err
		}
	}
	return nil
}

// verifyChain verifies the whole catalog and the local segments.
func verifyChain(ctx context.Context, opened *Storage, id ChainID, acceptDamage acceptDamageFunc) error {
	source := opened.GetChain(id)
	sizes, err := source.ListLocalSegments()
	if err != nil {
		return err
	}
	end := source.GetDurableSegmentCount()
	for number := range end {
		segment, err := source.GetSegment(number)
		if err != nil {
			return err
		}
		if _, isLocal := sizes[number]; !isLocal {
			continue
		}
		file, err := source.OpenSegment(ctx, segment)
		if err != nil {
			return err
		}
		err = source.VerifySegment(chain.NewSegmentReader(ctx, file), segment)
		if errors.Is(err, ErrDamaged) && acceptDamage(source, id, number, err) {
			err = nil
		}
		if err = errors.Join(err, file.Close()); err != nil {
			return fmt.Errorf("segment %d: %w", number, err)
		}
	}
	return source.CheckSegment(ctx, end, io.Discard)
}
