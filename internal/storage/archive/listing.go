package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// KeyRange selects the objects below Directory whose names, relative to it, are above After and below Before.
// An empty bound does not limit.
type KeyRange struct {
	Directory, After, Before string
	// MaxCount, unless 0, selects only that many of the first objects.
	MaxCount int
}

func (r KeyRange) isFilledBy(objects []ObjectInfo) bool {
	return r.MaxCount > 0 && len(objects) >= r.MaxCount
}

func (r KeyRange) endsBefore(name string) bool { return r.Before != "" && name >= r.Before }

// ObjectInfo is one result of Store.List.
type ObjectInfo struct {
	// Name is relative to KeyRange.Directory.
	Name string
	// ModificationTime comes from the store's clock.
	ModificationTime time.Time
}

// List implements Store. It includes the temporary files of interrupted calls of Put.
func (d DirectoryStore) List(ctx context.Context, keys KeyRange) ([]ObjectInfo, error) {
	if err := d.checkRoot(keys.Directory); err != nil {
		return nil, err
	}
	objects, err := d.appendObjects(ctx, nil, keys, "")
	// The files of a volume that is unmounted meanwhile look deleted.
	if err := cmp.Or(err, d.checkRoot(keys.Directory)); err != nil {
		return nil, err
	}
	return objects, nil
}

func (d DirectoryStore) appendObjects(
	ctx context.Context, objects []ObjectInfo, keys KeyRange, subdirectory string,
) ([]ObjectInfo, error) {
	names, err := d.FS.List(d.FS.PathJoin(d.Root, keys.Directory, subdirectory))
	if err != nil {
		return objects, ignoreNotExist(err)
	}
	slices.Sort(names)
	for _, name := range names {
		name = path.Join(subdirectory, name)
		if keys.isFilledBy(objects) || keys.endsBefore(name) || name <= keys.After && !strings.HasPrefix(keys.After, name) {
			continue
		}
		info, err := d.FS.Stat(d.FS.PathJoin(d.Root, keys.Directory, name))
		if reportProgress(ctx); err == nil && info.IsDir() {
			objects, err = d.appendObjects(ctx, objects, keys, name)
		} else if err == nil && name > keys.After {
			objects = append(objects, ObjectInfo{name, info.ModTime()})
		}
		if ignoreNotExist(err) != nil {
			return nil, err
		}
	}
	return objects, nil
}

// ListMissingNames implements Store. It looks each name up, because a directory cannot be read from a given name on.
func (d DirectoryStore) ListMissingNames(
	ctx context.Context, directory string, names []string,
) (missing []string, _ error) {
	if err := d.checkRoot(directory); err != nil {
		return nil, err
	}
	for _, name := range names {
		_, err := d.FS.Stat(d.FS.PathJoin(d.Root, directory, name))
		if errors.Is(err, os.ErrNotExist) {
			missing = append(missing, name)
		}
		if err := cmp.Or(ignoreNotExist(err), ctx.Err()); err != nil {
			return nil, err
		}
		reportProgress(ctx)
	}
	return missing, d.checkRoot(directory) // As in List, the volume may have been unmounted meanwhile.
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

// List implements Store. After a failure it resumes behind the last object.
func (s *S3Store) List(ctx context.Context, keys KeyRange) (objects []ObjectInfo, _ error) {
	err := retryRequest(ctx, readTimeout, func(ctx context.Context) (_ bool, err error) {
		previousCount := len(objects)
		if previousCount > 0 {
			keys.After = objects[previousCount-1].Name
		}
		objects, err = s.appendPages(ctx, objects, keys)
		return len(objects) > previousCount, err
	})
	if err != nil {
		return nil, s.wrapError("list", keys.Directory, err)
	}
	return objects, nil
}

// appendPages returns the objects before a failure too.
func (s *S3Store) appendPages(ctx context.Context, objects []ObjectInfo, keys KeyRange) ([]ObjectInfo, error) {
	options := minio.ListObjectsOptions{Prefix: path.Join(s.options.Prefix, keys.Directory) + "/", Recursive: true}
	if keys.After != "" {
		options.StartAfter = options.Prefix + keys.After
	}
	for object := range s.client.ListObjectsIter(ctx, s.options.Bucket, options) {
		if object.Err != nil {
			return objects, object.Err
		}
		name, hasPrefix := strings.CutPrefix(object.Key, options.Prefix)
		if !hasPrefix {
			return objects, fmt.Errorf("the listing has the key %.200q, expected the prefix %s", object.Key, options.Prefix)
		}
		if keys.endsBefore(name) {
			break
		}
		if name <= keys.After { // A service that ignores start-after would otherwise never end a failing call.
			continue
		}
		if objects = append(objects, ObjectInfo{name, object.LastModified}); keys.isFilledBy(objects) {
			break
		}
	}
	// The library's iterator ends without an error when ctx does.
	return objects, context.Cause(ctx)
}

// s3PageSize is the number of keys that S3 lists in one response.
const s3PageSize = 1000

// ListMissingNames implements Store. Each page starts at the first name that the earlier ones have not reached.
func (s *S3Store) ListMissingNames(ctx context.Context, directory string, names []string) (missing []string, _ error) {
	keys := KeyRange{Directory: directory, MaxCount: s3PageSize}
	for len(names) > 0 {
		keys.After, keys.Before = max(keys.After, names[0][:len(names[0])-1]), names[len(names)-1]+"\x00"
		page, err := s.List(ctx, keys)
		if err != nil {
			return nil, err
		}
		if keys.After = keys.Before; keys.isFilledBy(page) {
			keys.After = page[len(page)-1].Name
		}
		for ; len(names) > 0 && names[0] <= keys.After; names = names[1:] {
			for len(page) > 0 && page[0].Name < names[0] {
				page = page[1:]
			}
			if len(page) == 0 || page[0].Name != names[0] {
				missing = append(missing, names[0])
			}
		}
	}
	return missing, nil
}

// Delete implements Store. A versioned bucket keeps the object as a noncurrent version.
func (s *S3Store) Delete(ctx context.Context, key string) error {
	name := path.Join(s.options.Prefix, key)
	return s.wrapError("delete", key, retryRequest(ctx, readTimeout, func(ctx context.Context) (bool, error) {
		return false, s.client.RemoveObject(ctx, s.options.Bucket, name, minio.RemoveObjectOptions{})
	}))
}

func (s interruptibleStore) List(ctx context.Context, keys KeyRange) ([]ObjectInfo, error) {
	var objects []ObjectInfo
	err := s.runCall(ctx, readTimeout, func(ctx context.Context) (err error) {
		objects, err = s.store.List(ctx, keys)
		return err
	})
	if err != nil {
		return nil, err
	}
	return objects, nil
}

func (s interruptibleStore) ListMissingNames(ctx context.Context, directory string, names []string) ([]string, error) {
	var missing []string
	err := s.runCall(ctx, readTimeout, func(ctx context.Context) (err error) {
		missing, err = s.store.ListMissingNames(ctx, directory, names)
		return err
	})
	if err != nil {
		return nil, err
	}
	return missing, nil
}

func (s interruptibleStore) Delete(ctx context.Context, key string) error {
	return s.runCall(ctx, readTimeout, func(ctx context.Context) error { return s.store.Delete(ctx, key) })
}
