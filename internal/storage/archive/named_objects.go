package archive

import (
	"bytes"
	"context"
	"io"
	"path"

	"filippo.io/age"

	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// maxObjectBytes limits the memory of ReadObject.
const maxObjectBytes = 1 << 30

// WriteObject encrypts data, and stores it under name, which is relative to the archive's prefix. It replaces an
// existing object, which is how callers repair a corrupt one and keep a reused one from expiring.
func (a *Archive) WriteObject(ctx context.Context, name string, data []byte) error {
	key := path.Join(a.prefix, name)
	contents, size, err := keyWrapper{aead: a.aead, objectKey: key}.encrypt(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return err
	}
	return a.store.Put(ctx, key, contents, size, ReplaceExisting)
}

// ReadObject returns the data of WriteObject. The error for a missing or altered object wraps chain.ErrDamaged.
func (a *Archive) ReadObject(ctx context.Context, name string) ([]byte, error) {
	key := path.Join(a.prefix, name)
	encrypted, err := a.downloadObject(ctx, key)
	if err != nil {
		return nil, err
	}
	data := bytes.NewBuffer(make([]byte, 0, len(encrypted)+bytes.MinRead))
	plaintext, err := age.Decrypt(bytes.NewReader(encrypted), keyWrapper{aead: a.aead, objectKey: key})
	if err == nil {
		_, err = io.Copy(data, plaintext)
	}
	if err != nil {
		return nil, damage.Errorf("archive object %s is corrupt, or belongs to another company secret: %w", key, err)
	}
	return data.Bytes(), nil
}

// SalvageObject decrypts a corrupt object into data, which has the length that WriteObject was given. The result is
// not authenticated, so the caller must verify it. It is wrong only where the object is, unless that is in its header.
func (a *Archive) SalvageObject(ctx context.Context, name string, data []byte) error {
	key := path.Join(a.prefix, name)
	encrypted, err := a.downloadObject(ctx, key)
	if err != nil {
		return err
	}
	if err := (keyWrapper{aead: a.aead, objectKey: key}).decryptUnauthenticated(data, encrypted); err != nil {
		return damage.Errorf("the header of archive object %s is corrupt: %w", key, err)
	}
	return nil
}

func (a *Archive) downloadObject(ctx context.Context, key string) (encrypted []byte, _ error) {
	err := restartIfReplaced(func() error {
		version, err := a.store.GetVersion(ctx, key)
		if err == nil && version.Size > maxObjectBytes {
			err = damage.Errorf("archive object %s has %d bytes, the limit is %d", key, version.Size, maxObjectBytes)
		}
		if encrypted = nil; err != nil || version.Size == 0 {
			return err
		}
		encrypted = make([]byte, version.Size)
		return a.readObjectRange(ctx, key, version, encrypted, 0)
	})
	return encrypted, err
}

// FindObject returns an error that wraps chain.ErrNotArchived if the store lacks an object of WriteObject.
func (a *Archive) FindObject(ctx context.Context, name string) error {
	_, err := a.store.GetVersion(ctx, path.Join(a.prefix, name))
	return err
}

// ListObjects is Store.List for a directory that is relative to the archive's prefix.
func (a *Archive) ListObjects(ctx context.Context, keys KeyRange) ([]ObjectInfo, error) {
	keys.Directory = path.Join(a.prefix, keys.Directory)
	return a.store.List(ctx, keys)
}

// DeleteObject deletes an object of WriteObject.
func (a *Archive) DeleteObject(ctx context.Context, name string) error {
	return a.store.Delete(ctx, path.Join(a.prefix, name))
}
