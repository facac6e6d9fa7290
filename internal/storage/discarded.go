package storage

import (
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

// Discard moves the closed, damaged storage in directory aside, so that the next Open starts empty. Copies and repairs
// use its intact blocks, and it stays until RemoveDiscarded finds that it has been replaced.
func Discard(fs vfs.FS, directory string) error {
	if err := (layout{fs: fs, directory: directory}).discardCurrent(); err != nil {
		return fmt.Errorf("discard the storage in %s: %w", directory, err)
	}
	return nil
}

// wrongMarkerName is a file in a storage that DiscardAsWrong has discarded. It is empty in release 0.4.0.
const wrongMarkerName = "wrong-state"

// DiscardAsWrong is Discard for a storage whose state passes its checksums, but is known to be wrong. The node never
// takes that state back. evidence is stored for ReadWrongStateEvidence.
func DiscardAsWrong(fs vfs.FS, directory string, evidence []byte) error {
	if err := durable.WriteBytes(fs, fs.PathJoin(directory, currentName, wrongMarkerName), evidence); err != nil {
		return fmt.Errorf("discard the storage in %s: %w", directory, err)
	}
	return Discard(fs, directory)
}

// ReadWrongStateEvidence returns the evidence of the last discarded storage in directory, or nil if that is not wrong.
func ReadWrongStateEvidence(fs vfs.FS, directory string) ([]byte, error) {
	l := layout{fs: fs, directory: directory}
	names := l.listDiscardedNames()
	if len(names) == 0 || !l.isWrong(names[len(names)-1]) {
		return nil, nil
	}
	file, err := fs.Open(fs.PathJoin(l.getPath(names[len(names)-1]), wrongMarkerName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func (l layout) isWrong(name string) bool {
	exists, err := l.exists(l.fs.PathJoin(name, wrongMarkerName))
	return exists || err != nil
}

// isReusable reports whether a node may take back the discarded storage in a subdirectory. One that has lost every
// file of its state has no request id, and must not hide the storage of another node.
func (l layout) isReusable(name string) bool {
	names, _ := l.fs.List(l.getStatePath(name))
	return len(names) > 0 && !l.isWrong(name)
}

func (l layout) discardCurrent() error {
	if exists, err := l.exists(currentName); !exists {
		return err
	}
	name, err := l.findUnusedName(discardedName)
	if err != nil {
		return err
	}
	return durable.Rename(l.fs, l.getPath(currentName), l.getPath(name))
}

// MoveDiverged moves the closed storage in directory, and then each of otherDirectories, into a new directory that
// only an operator deletes. It returns that directory, which can stand in for a backup.
func MoveDiverged(fs vfs.FS, directory string, otherDirectories ...string) (string, error) {
	target, err := layout{fs: fs, directory: directory}.moveDiverged(currentName)
	for _, other := range otherDirectories {
		if err == nil {
			err = moveDirectory(fs, other, fs.PathJoin(target, fs.PathBase(other)))
		}
	}
	if err != nil {
		return "", fmt.Errorf("move the diverged ledger in %s aside: %w", directory, err)
	}
	return target, nil
}

func (l layout) moveDiverged(name string) (string, error) {
	targetName, err := l.findUnusedName(divergedName)
	target := l.getPath(targetName)
	if err == nil {
		err = durable.CreateDirectory(l.fs, target)
	}
	if err == nil {
		err = moveDirectory(l.fs, l.getPath(name), l.fs.PathJoin(target, currentName))
	}
	return target, err
}

func moveDirectory(fs vfs.FS, oldPath, newPath string) error {
	if err := durable.Rename(fs, oldPath, newPath); err != nil {
		return err
	}
	return durable.SyncDirectory(fs, fs.PathDir(oldPath))
}

// ListDiverged returns the paths of the diverged ledgers in directory.
func ListDiverged(fs vfs.FS, directory string) ([]string, error) {
	paths, err := layout{fs: fs, directory: directory}.listNames(divergedName)
	for index, name := range paths {
		paths[index] = fs.PathJoin(directory, name)
	}
	return paths, err
}

// ListDiscardedCopies returns the copies of a segment that discarded storages may have.
func (s *Storage) ListDiscardedCopies(id ChainID, number uint64) []chain.OpenCopyFunc {
	return s.layout.listLocalCopies(s.layout.listDiscardedNames(), id, number)
}

// HasDiscarded reports whether a discarded storage is left.
func (s *Storage) HasDiscarded() bool { return len(s.layout.listDiscardedNames()) > 0 }

// RemoveDiscarded deletes each discarded storage whose private entries are all flushed in this one. The shared chain
// is not compared, since other companies have it. A storage with other entries becomes a diverged ledger. One with
// more entries stays. So does each segment until this storage or the archive has it intact.
func (s *Storage) RemoveDiscarded(ctx context.Context) error {
	return s.RemoveDiscardedPaced(ctx, io.Discard)
}

// RemoveDiscardedPaced is RemoveDiscarded. It writes the files that it checks to output, which can limit the rate.
func (s *Storage) RemoveDiscardedPaced(ctx context.Context, output io.Writer) (err error) {
	for _, name := range s.layout.listDiscardedNames() {
		err = errors.Join(err, s.removeIfReplaced(ctx, name, output))
	}
	return errors.Join(err, s.layout.fs.RemoveAll(s.layout.getPath(removedName)))
}

func (s *Storage) removeIfReplaced(ctx context.Context, name string, output io.Writer) error {
	manifest, err := NewManifest(s.tree.GetManifest())
	if err != nil || manifest.CheckIsComplete() != nil {
		return err
	}
	extent, err := s.readPrivateExtent(name)
	if err != nil || extent.MinSize > manifest.Marks[PrivateChain].GetSize() {
		return err
	}
	root, err := s.Private.GetRootAt(ctx, extent.Size)
	if err != nil {
		return err
	}
	if extent.Size > 0 && root != extent.Root {
		_, err := s.layout.moveDiverged(name)
		return err
	}
	// The state goes first, so that a segment that must stay does not keep a second copy of it.
	err = errors.Join(
		s.layout.fs.RemoveAll(s.layout.getManifestCopyPath(name)), s.layout.fs.RemoveAll(s.layout.getStatePath(name)))
	for _, id := range ChainIDs {
		err = errors.Join(err, s.GetChain(id).RemoveRedundantSegments(ctx, s.layout.getChainPath(name, id), output))
	}
	if err != nil {
		return fmt.Errorf("keep segments of %s: %w", name, err)
	}
	return s.layout.removeStorage(name)
}

// removeStorage atomically moves the storage in a subdirectory to where RemoveDiscarded deletes it.
func (l layout) removeStorage(name string) error {
	if err := l.fs.RemoveAll(l.getPath(removedName)); err != nil {
		return err
	}
	return durable.Rename(l.fs, l.getPath(name), l.getPath(removedName))
}

// isEmpty reports whether the closed storage in a subdirectory has an intact manifest, and no entry in that or in
// a segment.
func (l layout) isEmpty(name string) bool {
	stateManifest, err := lsm.ReadManifest(l.fs, l.getStatePath(name))
	if err != nil || len(stateManifest.ListFiles()) > 0 {
		return false
	}
	manifest, err := NewManifest(stateManifest)
	hasEntries := func(id ChainID) bool {
		mark, rejectEntry := manifest.Marks[id], func(uint64, []byte) error { return os.ErrExist }
		return mark != nil && mark.GetSize() > 0 ||
			chain.SalvageEntries(context.Background(), l.fs, l.getChainPath(name, id), nil, nil, 0, rejectEntry) != nil
	}
	return err == nil && !slices.ContainsFunc(ChainIDs[:], hasEntries)
}

// readPrivateExtent returns the end of the private chain of the storage in a subdirectory.
func (s *Storage) readPrivateExtent(name string) (chain.Extent, error) {
	extent, err := chain.ReadExtent(s.layout.fs, s.layout.getChainPath(name, PrivateChain), s.privateSalt)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return extent, err
	}
	manifest, err := s.layout.readManifest(name)
	if errors.Is(err, ErrDamaged) {
		return extent, nil
	}
	if err != nil {
		return extent, err
	}
	if mark := manifest.Marks[PrivateChain]; mark != nil && mark.GetSize() > extent.Size {
		extent = chain.Extent{Size: mark.GetSize(), Root: mark.GetRoot(), MinSize: max(extent.MinSize, mark.GetSize())}
	}
	return extent, nil
}
