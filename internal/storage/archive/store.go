// Package archive moves a chain's sealed segments to an object store, and reads
// them back by byte range.
//
// An object's key names its contents, so the nodes of a company can share one
// store: the first to flush a sealed segment uploads it, and the others only
// verify that copy. The segments of both chains are encrypted and authenticated
// under the company's key: a read checks only block checksums, which whoever can
// write to the store could recompute.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// PutMode says what Store.Put does to an existing object.
type PutMode int

const (
	// ReplaceExisting replaces it atomically.
	ReplaceExisting PutMode = iota
	// KeepExisting fails with ErrObjectExists. It spares the readers of that object a restart, and is no lock: a
	// directory and some S3 services let the later of two concurrent uploads replace the earlier one.
	KeepExisting
)

// Errors of a Store that callers distinguish with errors.Is. Neither is damage.
var (
	// ErrObjectExists is the result of Put with KeepExisting for a key that has an object.
	ErrObjectExists = errors.New("the object exists already")
	// ErrObjectReplaced is the result of ReadRange for an outdated ObjectVersion.
	ErrObjectReplaced = errors.New("the object was replaced while it was read")
)

// ObjectVersion identifies one upload of an object. Two uploads of one plaintext have different ciphertexts.
type ObjectVersion struct {
	Size int64
	// Tag is opaque. If it is empty, ReadRange accepts every version.
	Tag string
}

// Store holds objects under slash-separated keys.
type Store interface {
	// Put stores size bytes of source durably.
	Put(ctx context.Context, key string, source io.Reader, size int64, mode PutMode) error
	// GetVersion returns chain.ErrNotArchived if the store works and lacks the object.
	GetVersion(ctx context.Context, key string) (ObjectVersion, error)
	// SyncObject makes a visible object durable. The Put that stored it may have failed, or may still be running.
	SyncObject(ctx context.Context, key string) error
	// ReadRange fills buffer, which must not be empty, from offset of one version of an object, in one request.
	ReadRange(ctx context.Context, key string, version ObjectVersion, buffer []byte, offset int64) error
	// List returns the objects in keys, in the order of their names.
	List(ctx context.Context, keys KeyRange) ([]ObjectInfo, error)
	// ListMissingNames returns those of the ascending names in directory that have no object. Its cost does not depend on
	// the number of other objects.
	ListMissingNames(ctx context.Context, directory string, names []string) ([]string, error)
	// Delete succeeds if the object is absent.
	Delete(ctx context.Context, key string) error
	// Erase durably deletes every version of each object in directory whose name starts with prefix and, unless before
	// is empty, is below it.
	Erase(ctx context.Context, directory, prefix, before string) error
}

// MarkerFileName is the file with which an operator marks a directory as an archive. An unmounted
// mount point lacks it, and would otherwise take segments that the mount then hides.
const MarkerFileName = "nerova-archive"

// DirectoryStore keeps objects as files below Root.
type DirectoryStore struct {
	FS   vfs.FS
	Root string
}

// checkRoot also accepts a directory in which an earlier release has stored objects.
func (d DirectoryStore) checkRoot(key string) error {
	markerPath := d.FS.PathJoin(d.Root, MarkerFileName)
	consortiumName, _, _ := strings.Cut(key, "/")
	_, markerErr := d.FS.Stat(markerPath)
	if _, err := d.FS.Stat(d.FS.PathJoin(d.Root, consortiumName)); err == nil || markerErr == nil {
		return nil
	}
	// Not wrapped: os.ErrNotExist would be taken for a missing segment.
	return fmt.Errorf("archive directory is not available: mount its volume or, for a new archive, run \"touch %s\": %s",
		markerPath, markerErr.Error())
}

// Put implements Store.
func (d DirectoryStore) Put(_ context.Context, key string, source io.Reader, size int64, mode PutMode) error {
	if err := d.checkRoot(key); err != nil {
		return err
	}
	path := d.FS.PathJoin(d.Root, key)
	if err := d.createDirectoryOf(key); err != nil {
		return err
	}
	// Other nodes may be writing the same key.
	uniquePath := path + "." + uuid.NewString()
	err := durable.WriteFile(d.FS, uniquePath, func(writer io.Writer) error {
		_, err := io.CopyN(writer, source, size)
		return err
	})
	if err != nil {
		return err
	}
	// A hard link would make this atomic, but many network file systems have none.
	if _, err := d.FS.Stat(path); err == nil && mode == KeepExisting {
		return cmp.Or(d.FS.Remove(uniquePath), ErrObjectExists)
	}
	return durable.Rename(d.FS, uniquePath, path)
}

// createDirectoryOf creates the directories of key relative to the open Root. By path, it could create them in the
// mount point of a volume that was unmounted since checkRoot, which would then accept that mount point.
func (d DirectoryStore) createDirectoryOf(key string) error {
	root, err := d.FS.OpenDir(d.Root)
	if err != nil {
		return fmt.Errorf("archive directory is not available: %s", err.Error()) // As in checkRoot, it is not wrapped.
	}
	defer root.Close()
	if root.Fd() == vfs.InvalidFd { // It is in memory.
		return durable.CreateDirectory(d.FS, d.FS.PathDir(d.FS.PathJoin(d.Root, key)))
	}
	descriptor, names := int(root.Fd()), strings.Split(key, "/")
	hasMarker := unix.Fstatat(descriptor, MarkerFileName, new(unix.Stat_t), 0) == nil
	for count := 1; count < len(names); count++ {
		if count == 1 && !hasMarker {
			continue // An earlier release has created it.
		}
		directory := strings.Join(names[:count], "/")
		err := os.ErrExist // A network file system can deny the creation of an existing directory.
		if unix.Fstatat(descriptor, directory, new(unix.Stat_t), 0) != nil {
			err = unix.Mkdirat(descriptor, directory, 0o700)
		}
		if err != nil && !errors.Is(err, os.ErrExist) {
			return fmt.Errorf("create directory %s in %s: %s", directory, d.Root, err.Error())
		}
		if err == nil || count == len(names)-1 { // An earlier call may have failed to sync it.
			if err := durable.SyncDirectory(d.FS, d.FS.PathDir(d.FS.PathJoin(d.Root, directory))); err != nil {
				return err
			}
		}
	}
	return nil
}

// GetVersion implements Store.
func (d DirectoryStore) GetVersion(_ context.Context, key string) (ObjectVersion, error) {
	info, err := d.FS.Stat(d.FS.PathJoin(d.Root, key))
	if err != nil {
		return ObjectVersion{}, d.classifyError(key, err)
	}
	return getFileVersion(info), nil
}

// getFileVersion includes the inode, because concurrent uploads can have one modification time.
func getFileVersion(info vfs.FileInfo) ObjectVersion {
	var inode uint64
	if stat, hasInode := info.Sys().(*syscall.Stat_t); hasInode {
		inode = stat.Ino
	}
	return ObjectVersion{Size: info.Size(), Tag: fmt.Sprintf("%x-%x-%x", inode, info.ModTime().UnixNano(), info.Size())}
}

// SyncObject implements Store. Put syncs the contents before it gives the file its name.
func (d DirectoryStore) SyncObject(_ context.Context, key string) error {
	for directory := key; directory != "."; {
		directory = d.FS.PathDir(directory)
		if err := durable.SyncDirectory(d.FS, d.FS.PathJoin(d.Root, directory)); err != nil {
			return err
		}
	}
	return nil
}

// ReadRange implements Store.
func (d DirectoryStore) ReadRange(
	_ context.Context, key string, version ObjectVersion, buffer []byte, offset int64,
) error {
	file, err := d.FS.Open(d.FS.PathJoin(d.Root, key))
	if err != nil {
		return d.classifyError(key, err)
	}
	info, err := file.Stat()
	if err == nil && version.Tag != "" && version != getFileVersion(info) {
		err = fmt.Errorf("%w: %s", ErrObjectReplaced, key)
	} else if err == nil {
		err = damage.ReadAt(file, buffer, offset)
	}
	return errors.Join(err, file.Close())
}

func (d DirectoryStore) classifyError(key string, err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return cmp.Or(d.checkRoot(key), fmt.Errorf("%w: %s", chain.ErrNotArchived, key))
	}
	return err
}
