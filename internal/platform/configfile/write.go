// Package configfile writes, locks and reloads small configuration and key files, and identifies the process that runs
// a node configuration.
package configfile

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/nerova-freight/ledger/internal/platform/atomicfile"
)

// Write replaces the file at path with data, and creates missing parent directories with mode 0700. A reader, or a
// restart after power loss, sees either the old contents or the new.
func Write(path string, data []byte, mode fs.FileMode) error {
	directory := filepath.Dir(path)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return atomicfile.Write(path, mode, func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
}

// LockDirectoryOf takes an exclusive advisory lock on the directory that contains path, waiting for it if needed.
// It serializes read-modify-write cycles of that file between processes.
func LockDirectoryOf(path string) (unlock func(), err error) {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return func() { _ = directory.Close() }, nil
}
