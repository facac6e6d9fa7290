package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// recoveryDirectoryName is in the root of every new ext4 volume, and belongs to the file system's checker.
const recoveryDirectoryName = "lost+found"

// CheckDirectoryIsEmpty returns nil if directory is absent, or holds only ignoredNames and what a new volume has.
func CheckDirectoryIsEmpty(fileSystem vfs.FS, directory string, ignoredNames ...string) error {
	names, err := fileSystem.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return name == recoveryDirectoryName || slices.Contains(ignoredNames, name)
	})
	if len(names) > 0 {
		return fmt.Errorf("directory %s is not empty (it holds %q)", directory, slices.Min(names))
	}
	return nil
}
