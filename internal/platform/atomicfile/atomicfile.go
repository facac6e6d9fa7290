// Package atomicfile replaces a file so that a reader, or a restart after power loss, sees either the old contents or
// the new.
package atomicfile

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// File is an open file.
type File interface {
	Sync() error
	Close() error
}

// FS is the file system that holds a File.
type FS interface {
	Rename(oldPath, newPath string) error
	Remove(path string) error
}

// Commit syncs and closes file, and renames it from temporaryPath to path. If writeErr is not nil or a step fails, it
// removes the file instead. The new name is durable once the caller has synced the directory.
func Commit(fileSystem FS, file File, writeErr error, temporaryPath, path string) error {
	err := writeErr
	if err == nil {
		err = file.Sync()
	}
	err = errors.Join(err, file.Close())
	if err == nil {
		err = fileSystem.Rename(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(err, fileSystem.Remove(temporaryPath))
	}
	return nil
}

type systemFS struct{}

func (systemFS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }
func (systemFS) Remove(path string) error             { return os.Remove(path) }

// Write durably replaces the file at path with what write produces. Calls for one path may overlap.
func Write(path string, mode fs.FileMode, write func(io.Writer) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".partial-*")
	if err != nil {
		return &fs.PathError{Op: "create", Path: path, Err: cmp.Or(errors.Unwrap(err), err)}
	}
	if err := Commit(systemFS{}, file, errors.Join(write(file), file.Chmod(mode)), file.Name(), path); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
