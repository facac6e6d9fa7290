package storage

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// The entries of a storage directory. A storage consists of tables/, private/, shared/ and manifest-copy.
const (
	// currentName is what Open opens.
	currentName = "current"
	// incomingName is a copy in progress. It survives restarts.
	incomingName = "incoming"
	// readyName is a complete copy. Its existence commits Install.
	readyName = "ready"
	// discardedName starts the name of a former current that is not yet known to be replaced.
	discardedName = "discarded"
	// divergedName starts the name of a directory with a former current whose entries the company does not have.
	divergedName = "diverged"
	// removedName is a former current during its deletion, which is not atomic.
	removedName = "removed"
	// formatName is the file that holds the format version and the owner.
	formatName = "format"
)

type layout struct {
	fs        vfs.FS
	directory string
}

func (l layout) getPath(name string) string { return l.fs.PathJoin(l.directory, name) }

func (l layout) getStatePath(name string) string { return l.fs.PathJoin(l.directory, name, "tables") }

// getManifestCopyPath returns a file that outlasts the loss of the state's directory. A restore needs no more than
// that and the chains.
func (l layout) getManifestCopyPath(name string) string {
	return l.fs.PathJoin(l.directory, name, "manifest-copy")
}

func (l layout) getStateDirectory(name string) blob.Directory {
	return blob.Directory{FS: l.fs, Path: l.getStatePath(name)}
}

func (l layout) getChainPath(name string, id ChainID) string {
	return l.fs.PathJoin(l.directory, name, id.String())
}

func (l layout) exists(name string) (bool, error) {
	_, err := l.fs.Stat(l.getPath(name))
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// prepare checks the format, completes an interrupted Install and runs the migrations.
func (l layout) prepare(options Options) error {
	if err := durable.CreateDirectory(l.fs, l.directory); err != nil {
		return err
	}
	stored, err := l.checkFormat(options.Identity)
	if err != nil {
		return err
	}
	if err := l.finishInstall(); err != nil {
		return err
	}
	return l.runMigrations(stored, options)
}

func (l layout) finishInstall() error {
	if isReady, err := l.exists(readyName); !isReady {
		return err
	}
	if l.isEmpty(currentName) { // As a discarded storage, it could be mistaken for the newest ledger.
		if err := l.removeStorage(currentName); err != nil {
			return err
		}
	}
	if err := l.discardCurrent(); err != nil {
		return err
	}
	return durable.Rename(l.fs, l.getPath(readyName), l.getPath(currentName))
}

// Install atomically replaces the closed storage in directory with the copy
// that Incoming.Finish verified. The replaced storage is left to RemoveDiscarded.
func Install(fs vfs.FS, directory string) error {
	paths := layout{fs: fs, directory: directory}
	err := paths.finishInstall() // No Open follows an interrupted Install in a backup directory.
	if err == nil {
		err = InstallAtNextOpen(fs, directory)
	}
	if err == nil {
		err = paths.finishInstall()
	}
	if err != nil {
		return fmt.Errorf("install the copied storage in %s: %w", directory, err)
	}
	return nil
}

// InstallAtNextOpen commits Install for a storage that is still open. The next Open completes it.
func InstallAtNextOpen(fs vfs.FS, directory string) error {
	paths := layout{fs: fs, directory: directory}
	return durable.Rename(fs, paths.getPath(incomingName), paths.getPath(readyName))
}

// listNames returns the sorted names of the entries that start with prefix.
func (l layout) listNames(prefix string) ([]string, error) {
	names, err := l.fs.List(l.directory)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) }), err
}

func (l layout) listDiscardedNames() []string {
	names, _ := l.listNames(discardedName) // An unlisted storage is neither used nor deleted.
	return names
}

func (l layout) findUnusedName(prefix string) (string, error) {
	for number := 1; ; number++ {
		name := fmt.Sprintf("%s-%d", prefix, number)
		if exists, err := l.exists(name); !exists {
			return name, err
		}
	}
}

// listLocalCopies returns the copies of a segment that the storages in the given subdirectories may have.
func (l layout) listLocalCopies(names []string, id ChainID, number uint64) []chain.OpenCopyFunc {
	copies := make([]chain.OpenCopyFunc, len(names))
	for index, name := range names {
		copies[index] = chain.GetLocalCopy(l.fs, l.getChainPath(name, id), number)
	}
	return copies
}
