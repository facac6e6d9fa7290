package archive

import (
	"context"
	"errors"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// listTimeout allows for the log objects of several weeks.
const listTimeout = 15 * time.Minute

// KeyRange selects the objects below Directory whose names, relative to it, are above After and below Before.
// An empty bound does not limit.
type KeyRange struct{ Directory, After, Before string }

func (r KeyRange) endsBefore(name string) bool { return r.Before != "" && name >= r.Before }

// ObjectInfo is one result of Store.List.
type ObjectInfo struct {
	// Name is relative to KeyRange.Directory.
	Name string
	// ModificationTime comes from the store's clock.
	ModificationTime time.Time
}

// List implements Store. It includes the temporary files of interrupted calls of Put.
func (d DirectoryStore) List(_ context.Context, keys KeyRange) ([]ObjectInfo, error) {
	if err := d.checkRoot(keys.Directory); err != nil {
		return nil, err
	}
	return d.appendObjects(nil, keys, "")
}

func (d DirectoryStore) appendObjects(objects []ObjectInfo, keys KeyRange, subdirectory string) ([]ObjectInfo, error) {
	names, err := d.FS.List(d.FS.PathJoin(d.Root, keys.Directory, subdirectory))
	if err != nil {
		return objects, ignoreNotExist(err)
	}
	slices.Sort(names)
	for _, name := range names {
		name = path.Join(subdirectory, name)
		if keys.endsBefore(name) || name <= keys.After && !strings.HasPrefix(keys.After, name) {
			continue
		}
		info, err := d.FS.Stat(d.FS.PathJoin(d.Root, keys.Directory, name))
		if err == nil && info.IsDir() {
			objects, err = d.appendObjects(objects, keys, name)
		} else if err == nil && name > keys.After {
			objects = append(objects, ObjectInfo{name, info.ModTime()})
		}
		if ignoreNotExist(err) != nil {
			return nil, err
		}
	}
	return objects, nil
}

func ignoreNotExist(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// Delete implements Store.
func (d DirectoryStore) Delete(_ context.Context, key string) error {
	objectPath := d.FS.PathJoin(d.Root, key)
	err := d.FS.Remove(objectPath)
	_ = d.FS.Remove(d.FS.PathDir(objectPath)) // It fails unless the directory is empty.
	return ignoreNotExist(err)
}

// List implements Store.
func (s *S3Store) List(ctx context.Context, keys KeyRange) (objects []ObjectInfo, _ error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	options := minio.ListObjectsOptions{Prefix: path.Join(s.options.Prefix, keys.Directory) + "/", Recursive: true}
	if keys.After != "" {
		options.StartAfter = options.Prefix + keys.After
	}
	for object := range s.client.ListObjectsIter(ctx, s.options.Bucket, options) {
		if object.Err != nil {
			return nil, s.wrapError("list", keys.Directory, object.Err)
		}
		name := strings.TrimPrefix(object.Key, options.Prefix)
		if keys.endsBefore(name) {
			break
		}
		objects = append(objects, ObjectInfo{name, object.LastModified})
	}
	// The library's iterator ends without an error when ctx does.
	return objects, s.wrapError("list", keys.Directory, ctx.Err())
}

// Delete implements Store. A versioned bucket keeps the object as a noncurrent version.
func (s *S3Store) Delete(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	err := s.client.RemoveObject(ctx, s.options.Bucket, path.Join(s.options.Prefix, key), minio.RemoveObjectOptions{})
	return s.wrapError("delete", key, err)
}

func (s interruptibleStore) List(ctx context.Context, keys KeyRange) ([]ObjectInfo, error) {
	var objects []ObjectInfo
	err := s.runCall(ctx, listTimeout, func() (err error) {
		objects, err = s.store.List(ctx, keys)
		return err
	})
	if err != nil {
		return nil, err
	}
	return objects, nil
}

func (s interruptibleStore) Delete(ctx context.Context, key string) error {
	return s.runCall(ctx, readTimeout, func() error { return s.store.Delete(ctx, key) })
}
