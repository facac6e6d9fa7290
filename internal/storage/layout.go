package storage

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/blob"
)

// The entries of a storage directory. Each but the last holds tables/, private/ and shared/.
const (
	// currentName is what Open opens.
	currentName = "current"
	// incomingName is a copy in progress. It survives restarts.
	incomingName = "incoming"
	// readyName is a complete copy. Its existence commits Install.
	readyName = "ready"
	// discardedName is a former current, whose intact segments a copy reuses.
	discardedName = "discarded"
	// formatName is the file that holds the format version and the owner.
	formatName = "format"
)

type layout struct {
	fs        vfs.FS
	directory string
}

func (l layout) getPath(name string) string { return l.fs.PathJoin(l.directory, name) }

func (l layout) getStatePath(name string) string { return l.fs.PathJoin(l.directory, name, "tables") }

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
	if err := errors.Join(l.fs.RemoveAll(l.getPath(currentName)), l.fs.RemoveAll(l.getPath(discardedName))); err != nil {
		return err
	}
	return durable.Rename(l.fs, l.getPath(readyName), l.getPath(currentName))
}

// Install atomically replaces the closed storage in directory with the copy
// that Incoming.Finish verified.
func Install(fs vfs.FS, directory string) error {
	paths := layout{fs: fs, directory: directory}
	err := durable.Rename(fs, paths.getPath(incomingName), paths.getPath(readyName))
	if err == nil {
		err = paths.finishInstall()
	}
	if err != nil {
		return fmt.Errorf("install the copied storage in %s: %w", directory, err)
	}
	return nil
}

// Discard sets the closed, damaged storage in directory aside, so that the next
// Open starts empty. Its files stay until a copy is installed, which reuses the
// intact segments. If an earlier storage is set aside already, the one with more
// chain data is kept: it may be the company's only copy.
func Discard(fs vfs.FS, directory string) error {
	if err := (layout{fs: fs, directory: directory}).discardCurrent(); err != nil {
		return fmt.Errorf("discard the storage in %s: %w", directory, err)
	}
	return nil
}

func (l layout) discardCurrent() error {
	if exists, err := l.exists(currentName); !exists {
		return err
	}
	currentBytes, currentErr := l.measureChains(currentName)
	discardedBytes, discardedErr := l.measureChains(discardedName)
	if err := errors.Join(currentErr, discardedErr); err != nil {
		return err
	}
	if currentBytes < discardedBytes {
		return errors.Join(l.fs.RemoveAll(l.getPath(currentName)), durable.SyncDirectory(l.fs, l.directory))
	}
	if err := l.fs.RemoveAll(l.getPath(discardedName)); err != nil {
		return err
	}
	return durable.Rename(l.fs, l.getPath(currentName), l.getPath(discardedName))
}

// measureChains returns the size of the chain files in the subdirectory name.
func (l layout) measureChains(name string) (byteCount int64, err error) {
	for _, id := range ChainIDs {
		directory := l.getChainPath(name, id)
		fileNames, err := l.fs.List(directory)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return 0, err
		}
		for _, fileName := range fileNames {
			// A file whose metadata is unreadable has no usable contents.
			if info, err := l.fs.Stat(l.fs.PathJoin(directory, fileName)); err == nil {
				byteCount += info.Size()
			}
		}
	}
	return byteCount, nil
}
