package state

import (
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// manifestFS keeps a full disk from ending the process. Pebble calls Fatalf if it cannot update its
// manifest, and an Open that fails late leaves a compaction scheduler running that later panics.
// So the first failed write to any file but a table goes to onFailure instead of Pebble. From then
// on, such writes and all renames and removals report success and do nothing. The directory stays
// as a crash at that failure would have left it, and Pebble can still be read and closed.
type manifestFS struct {
	vfs.FS
	// directory is the database's. Pebble returns the errors in a checkpoint's directory itself.
	directory string
	onFailure func(error)
	isFrozen  atomic.Bool
}

// applyChange calls change unless the directory is frozen, and freezes it if change fails.
func (f *manifestFS) applyChange(change func() error) {
	if f.isFrozen.Load() {
		return
	}
	if err := change(); err != nil {
		f.onFailure(err)
		f.isFrozen.Store(true)
	}
}

func (f *manifestFS) isDatabaseDirectory(path string) bool {
	return f.PathJoin(path) == f.PathJoin(f.directory)
}

func (f *manifestFS) Create(path string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	if !f.isDatabaseDirectory(f.PathDir(path)) || strings.HasSuffix(path, ".sst") {
		return f.FS.Create(path, category)
	}
	f.applyChange(func() error {
		file, err = f.FS.Create(path, category)
		return err
	})
	if file == nil || err != nil {
		return vfs.NewMem().Create(f.PathBase(path), category)
	}
	return manifestFile{file, f}, nil
}

func (f *manifestFS) OpenDir(path string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(path)
	if err != nil || !f.isDatabaseDirectory(path) {
		return directory, err
	}
	return manifestFile{directory, f}, nil
}

func (f *manifestFS) Rename(oldPath, newPath string) error {
	f.applyChange(func() error { return f.FS.Rename(oldPath, newPath) })
	return nil
}

// Remove keeps the files that the last durable manifest may name.
func (f *manifestFS) Remove(path string) error {
	if f.isFrozen.Load() {
		return nil
	}
	return f.FS.Remove(path)
}

func (f *manifestFS) Unwrap() vfs.FS { return f.FS }

// manifestFile is the database's directory, or a file in it that is no table.
type manifestFile struct {
	vfs.File
	fs *manifestFS
}

func (f manifestFile) Write(data []byte) (int, error) {
	f.fs.applyChange(func() error {
		_, err := f.File.Write(data)
		return err
	})
	return len(data), nil
}

func (f manifestFile) Sync() error {
	f.fs.applyChange(f.File.Sync)
	return nil
}

func (f manifestFile) SyncData() error {
	f.fs.applyChange(f.File.SyncData)
	return nil
}

func (f manifestFile) Close() error {
	err := f.File.Close()
	f.fs.applyChange(func() error { return err })
	return nil
}
