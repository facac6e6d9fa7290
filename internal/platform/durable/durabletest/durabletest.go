// Package durabletest models the page cache of Linux after a failed sync, for tests.
package durabletest

import (
	"errors"
	"io"
	"maps"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const pageBytes = 4096

// ErrSyncFailed is the error of a sync that FailSync selects.
var ErrSyncFailed = errors.New("injected sync failure")

// FS is a file system in memory on which a failed sync marks the file's dirty pages clean without writing them. They
// stay readable, and later syncs succeed, but only another write to such a page makes it durable. A failed sync of a
// directory leaves its changes pending.
type FS struct {
	*vfs.MemFS

	mutex      sync.Mutex
	inodes     map[string]*inode
	shouldFail func(path string) bool
}

// inode tracks the pages of one file whose cached contents are not on the disk.
type inode struct {
	// diskPages holds their contents on the disk, by offset.
	diskPages map[int64][]byte
	// dirtyOffsets are those that the next sync writes.
	dirtyOffsets []int64
}

// NewFS returns an empty file system.
func NewFS() *FS { return &FS{MemFS: vfs.NewCrashableMem(), inodes: map[string]*inode{}} }

// FailSync fails one sync of a path that ends with suffix, after skipCount such syncs have succeeded.
func (f *FS) FailSync(suffix string, skipCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.shouldFail = func(path string) bool {
		if strings.HasSuffix(path, suffix) {
			skipCount--
		}
		return skipCount < 0
	}
}

// ClearFailure cancels FailSync, and reports whether its sync has failed.
func (f *FS) ClearFailure() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	hasFailed := f.shouldFail == nil
	f.shouldFail = nil
	return hasFailed
}

// CloneDisk returns what a power loss would leave.
func (f *FS) CloneDisk(t testing.TB) *vfs.MemFS {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	disk := f.CrashClone(vfs.CrashCloneCfg{})
	for path, tracked := range f.inodes {
		info, err := disk.Stat(path)
		if err != nil || len(tracked.diskPages) == 0 {
			continue
		}
		opened, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		for offset, page := range tracked.diskPages {
			if offset < info.Size() {
				_, err = opened.WriteAt(page[:min(pageBytes, info.Size()-offset)], offset)
				require.NoError(t, err)
			}
		}
		require.NoError(t, opened.Close())
	}
	return disk
}

// Create implements vfs.FS. As that interface specifies, its file does not support WriteAt.
func (f *FS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	created, err := f.MemFS.Create(path, category)
	if err != nil {
		return nil, err
	}
	f.forgetInode(path)
	return &sequentialFile{file: f.wrapFile(created, path)}, nil
}

// Open implements vfs.FS.
func (f *FS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := f.MemFS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return f.wrapFile(opened, path), nil
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(path string) (vfs.File, error) { return f.Open(path) }

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := f.MemFS.OpenReadWrite(path, category, options...)
	if err != nil {
		return nil, err
	}
	return f.wrapFile(opened, path), nil
}

// Link implements vfs.FS.
func (f *FS) Link(oldPath, newPath string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	err := f.MemFS.Link(oldPath, newPath)
	if err == nil {
		f.inodes[newPath] = f.inodes[oldPath]
	}
	return err
}

// Rename implements vfs.FS.
func (f *FS) Rename(oldPath, newPath string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.MemFS.Rename(oldPath, newPath); err != nil {
		return err
	}
	for path, tracked := range maps.Clone(f.inodes) {
		if rest, isMoved := strings.CutPrefix(path, oldPath); isMoved && (rest == "" || rest[0] == '/') {
			delete(f.inodes, path)
			f.inodes[newPath+rest] = tracked
		}
	}
	return nil
}

// Remove implements vfs.FS.
func (f *FS) Remove(path string) error {
	f.forgetInode(path)
	return f.MemFS.Remove(path)
}

func (f *FS) forgetInode(path string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.inodes, path)
}

func (f *FS) wrapFile(wrapped vfs.File, path string) file {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.inodes[path] == nil {
		f.inodes[path] = &inode{diskPages: map[int64][]byte{}}
	}
	return file{File: wrapped, fs: f, path: path, inode: f.inodes[path]}
}

type file struct {
	vfs.File
	*inode
	fs   *FS
	path string
}

func (f file) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	for start := offset &^ (pageBytes - 1); start < offset+int64(len(data)); start += pageBytes {
		f.dirtyOffsets = append(f.dirtyOffsets, start)
		if f.diskPages[start] == nil {
			f.diskPages[start] = make([]byte, pageBytes)
			if _, err := f.ReadAt(f.diskPages[start], start); err != nil && !errors.Is(err, io.EOF) {
				return 0, err
			}
		}
	}
	return f.File.WriteAt(data, offset)
}

func (f file) Sync() error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	offsets := f.dirtyOffsets
	f.dirtyOffsets = nil
	if f.fs.shouldFail != nil && f.fs.shouldFail(f.path) {
		f.fs.shouldFail = nil
		return ErrSyncFailed
	}
	for _, offset := range offsets {
		delete(f.diskPages, offset)
	}
	return f.File.Sync()
}

func (f file) SyncData() error { return f.Sync() }

type sequentialFile struct {
	file
	offset int64
}

func (f *sequentialFile) Write(data []byte) (int, error) {
	count, err := f.file.WriteAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

func (*sequentialFile) WriteAt([]byte, int64) (int, error) { return 0, errors.ErrUnsupported }
