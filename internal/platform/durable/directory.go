// Package durable provides directory operations whose effects survive a power loss.
package durable

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const directoryPermissions = 0o700

// CreateDirectory creates directory and its missing ancestors, and syncs their directory entries.
// It succeeds if directory already exists.
func CreateDirectory(fileSystem vfs.FS, directory string) error {
	directory = fileSystem.PathJoin(directory)
	parent := fileSystem.PathDir(directory)
	if parent == directory {
		return nil
	}
	if _, err := fileSystem.Stat(parent); errors.Is(err, fs.ErrNotExist) {
		if err := CreateDirectory(fileSystem, parent); err != nil {
			return err
		}
	}
	if err := fileSystem.MkdirAll(directory, directoryPermissions); err != nil {
		return fmt.Errorf("create directory %s: %w", directory, err)
	}
	return SyncDirectory(fileSystem, parent)
}

// SyncDirectory makes the creations, renames and removals of files in directory durable.
func SyncDirectory(fileSystem vfs.FS, directory string) error {
	file, err := fileSystem.OpenDir(directory)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close())
	}
	if err != nil {
		return fmt.Errorf("sync directory %s: %w", directory, err)
	}
	return nil
}
