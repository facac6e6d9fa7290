package archive

import (
	"bytes"
	"context"
	"errors"
	"path"

	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// coldObjects implements cold.ObjectStore. Package cold encrypts the objects.
type coldObjects struct{ archive *Archive }

// GetColdObjects returns the directory of the company's cold tier, in the same store.
func (a *Archive) GetColdObjects() cold.ObjectStore { return coldObjects{a.NewSibling("cold")} }

func (c coldObjects) getKey(name string) string { return path.Join(c.archive.prefix, name) }

func (c coldObjects) PutObject(ctx context.Context, name string, content []byte) error {
	return c.archive.store.Put(ctx, c.getKey(name), bytes.NewReader(content), int64(len(content)), ReplaceExisting)
}

func (c coldObjects) GetSize(ctx context.Context, name string) (int64, error) {
	version, err := c.archive.store.GetVersion(ctx, c.getKey(name))
	return version.Size, err
}

// ReadRange accepts every version, because no name is used twice.
func (c coldObjects) ReadRange(ctx context.Context, name string, buffer []byte, offset int64) error {
	err := c.archive.readObjectRange(ctx, c.getKey(name), ObjectVersion{}, buffer, offset)
	if err == nil || errors.Is(err, damage.ErrDamaged) {
		return err
	}
	if size, sizeErr := c.GetSize(ctx, name); sizeErr == nil && size < offset+int64(len(buffer)) {
		return damage.Errorf("archive object %s is truncated to %d bytes", c.getKey(name), size)
	}
	return err
}

func (c coldObjects) ListObjects(ctx context.Context) ([]cold.ObjectInfo, error) {
	objects, err := c.archive.ListObjects(ctx, KeyRange{})
	listed := make([]cold.ObjectInfo, len(objects))
	for index, object := range objects {
		listed[index] = cold.ObjectInfo{Name: object.Name, UploadTime: object.ModificationTime}
	}
	return listed, err
}

func (c coldObjects) DeleteObject(ctx context.Context, name string) error {
	return c.archive.DeleteObject(ctx, name)
}
