package storage

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/damage"
	"github.com/nerova-freight/ledger/internal/storage/legacy"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

// migrations[i] converts a data directory from format version i + 1 to i + 2. The version is stored after each step,
// so a step must succeed on what a crash at any point of it has left, and change nothing in a later version.
var migrations = [...]func(layout, Options) error{
	convertPebbleState,
}

func (l layout) runMigrations(stored format, options Options) error {
	for stored.version < FormatVersion {
		if err := migrations[stored.version-1](l, options); err != nil {
			return fmt.Errorf("migrate %s from format version %d: %w", l.directory, stored.version, err)
		}
		stored.version++
		if err := l.writeFormat(stored); err != nil {
			return err
		}
	}
	return nil
}

func (l layout) getPebblePath(name string) string { return l.fs.PathJoin(l.directory, name, "state") }

// getRollbackGuardPath returns the path of Pebble's lock file. Release 0.1.0 reads no format file, and would take a
// later ledger for an empty one and delete its chains. A directory at this path makes it exit instead.
func (l layout) getRollbackGuardPath(name string) string {
	return l.fs.PathJoin(l.getPebblePath(name), "LOCK")
}

// convertPebbleState copies the state from Pebble to tables. Creating the rollback guard is its commit point: until
// then, release 0.1.0 can still use the directory.
func convertPebbleState(paths layout, options Options) error {
	fs, directory := paths.fs, paths.getPebblePath(currentName)
	names, err := fs.List(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	guardPath := paths.getRollbackGuardPath(currentName)
	names = slices.DeleteFunc(names, func(name string) bool { return name == fs.PathBase(guardPath) })
	guard, err := fs.Stat(guardPath)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if len(names) > 0 && (err != nil || !guard.IsDir()) {
		if err := copyPebbleRows(paths, options, slices.ContainsFunc(names, isPebbleTable)); err != nil {
			return err
		}
		if err := fs.RemoveAll(guardPath); err != nil {
			return err
		}
	}
	err = durable.CreateDirectory(fs, guardPath)
	for index := 0; index < len(names) && err == nil; index++ {
		err = fs.RemoveAll(fs.PathJoin(directory, names[index]))
	}
	return errors.Join(err, durable.SyncDirectory(fs, directory), fs.RemoveAll(paths.getPath("snapshots")))
}

func isPebbleTable(name string) bool { return strings.HasSuffix(name, ".sst") }

func copyPebbleRows(paths layout, options Options, hasTables bool) (err error) {
	source, err := legacy.Open(paths.fs, paths.getPebblePath(currentName))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	metadata, err := source.ReadMetadata()
	if err == nil && len(metadata) == 0 && hasTables {
		return damage.Errorf("the state has tables, but its manifest lists no flush") // The tables must not be deleted.
	}
	if err != nil || len(metadata) == 0 {
		return err
	}
	batches, err := splitPebbleMetadata(metadata, options)
	if err != nil {
		return err
	}
	batches[PrivateChain].Rows = source.IterateRows
	if err := paths.fs.RemoveAll(paths.getStatePath(currentName)); err != nil {
		return err
	}
	target, err := lsm.Open(paths.fs, paths.getStatePath(currentName), lsm.Options{DisableBackgroundWork: true})
	if err != nil {
		return err
	}
	return errors.Join(target.Commit(batches...), target.Close())
}

// splitPebbleMetadata returns a batch without rows for each lane. stored is the byte 1, the length-prefixed marks of
// both chains, and the caller's metadata, which both lanes get.
func splitPebbleMetadata(stored []byte, options Options) ([]*lsm.Batch, error) {
	reader := codec.NewReader(stored)
	reader.ReadVersion("storage manifest", 1)
	encodedMarks, metadata := [chainCount][]byte{reader.ReadBytes(), reader.ReadBytes()}, reader.ReadRest()
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	var batches []*lsm.Batch
	for _, id := range ChainIDs {
		mark, err := chain.DecodeMark(encodedMarks[id])
		if err == nil {
			err = options.checkMark(id, mark)
		}
		if err != nil {
			return nil, err
		}
		batches = append(batches, &lsm.Batch{
			LaneIndex: int(id), Metadata: encodeLaneMetadata(mark, metadata), Rows: func(func(table.Row, error) bool) {},
		})
	}
	return batches, nil
}
