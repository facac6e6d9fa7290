package archive

import (
	"cmp"
	"context"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

func isSelectedName(name, prefix, before string) bool {
	return strings.HasPrefix(name, prefix) && !KeyRange{Before: before}.endsBefore(name)
}

// Erase implements Store. It includes the temporary files of interrupted calls of Put.
func (d DirectoryStore) Erase(_ context.Context, directory, prefix, before string) error {
	directoryPath := d.FS.PathJoin(d.Root, directory)
	names, err := d.FS.List(directoryPath)
	for _, name := range names {
		if err == nil && isSelectedName(name, prefix, before) {
			err = ignoreNotExist(d.FS.Remove(d.FS.PathJoin(directoryPath, name)))
		}
	}
	if err == nil {
		err = durable.SyncDirectory(d.FS, directoryPath)
	}
	return cmp.Or(ignoreNotExist(err), d.checkRoot(directory)) // The files of an unmounted volume look deleted.
}

// Erase implements Store. It needs the permissions s3:ListBucketVersions and s3:DeleteObjectVersion.
func (s *S3Store) Erase(ctx context.Context, directory, prefix, before string) error {
	keyPrefix := path.Join(s.options.Prefix, directory) + "/"
	options := minio.ListObjectsOptions{Prefix: keyPrefix + prefix, Recursive: true, WithVersions: true}
	err := retryRequest(ctx, readTimeout, func(ctx context.Context) (hasAdvanced bool, _ error) {
		var versions []minio.ObjectInfo // A deletion could invalidate the marker of the next page.
		for version := range s.client.ListObjectsIter(ctx, s.options.Bucket, options) {
			if version.Err != nil {
				return false, version.Err
			}
			if isSelectedName(strings.TrimPrefix(version.Key, keyPrefix), prefix, before) {
				versions = append(versions, version)
			}
		}
		for index, version := range versions {
			removal := minio.RemoveObjectOptions{VersionID: version.VersionID}
			if err := s.client.RemoveObject(ctx, s.options.Bucket, version.Key, removal); err != nil {
				return index > 0, err
			}
		}
		return false, context.Cause(ctx) // The library's iterator ends without an error when ctx does.
	})
	return s.wrapError("delete all versions of", path.Join(directory, prefix)+"*", err)
}

func (s interruptibleStore) Erase(ctx context.Context, directory, prefix, before string) error {
	return s.runCall(ctx, putTimeout, func(ctx context.Context) error {
		return s.store.Erase(ctx, directory, prefix, before)
	})
}
