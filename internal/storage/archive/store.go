// Package archive moves a chain's sealed segments to an object store, and reads
// them back by byte range.
//
// An object's key names its contents, so the nodes of a company can share one
// store: the first to need the room uploads a segment, and the others only
// verify that copy. The segments of both chains are encrypted and authenticated
// under the company's key: a read checks only block checksums, which whoever can
// write to the store could recompute.
package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/uuid"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// Store holds objects under slash-separated keys.
type Store interface {
	// Put stores size bytes of source durably, and replaces an existing object
	// atomically.
	Put(ctx context.Context, key string, source io.Reader, size int64) error
	// Open returns chain.ErrNotArchived if the store works and lacks the object.
	Open(ctx context.Context, key string) (chain.SegmentFile, error)
}

// DirectoryStore keeps objects as files below Root, which must exist: a missing
// one is usually a volume that is not mounted.
type DirectoryStore struct {
	FS   vfs.FS
	Root string
}

func (d DirectoryStore) checkRoot() error {
	if _, err := d.FS.Stat(d.Root); err != nil {
		// Not wrapped: os.ErrNotExist would be taken for a missing segment.
		return errors.New("archive directory is not available: " + err.Error())
	}
	return nil
}

// Put implements Store.
func (d DirectoryStore) Put(_ context.Context, key string, source io.Reader, size int64) error {
	if err := d.checkRoot(); err != nil {
		return err
	}
	path := d.FS.PathJoin(d.Root, key)
	if err := durable.CreateDirectory(d.FS, d.FS.PathDir(path)); err != nil {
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
	return durable.Rename(d.FS, uniquePath, path)
}

// Open implements Store.
func (d DirectoryStore) Open(_ context.Context, key string) (chain.SegmentFile, error) {
	if err := d.checkRoot(); err != nil {
		return nil, err
	}
	file, err := chain.OpenFile(d.FS, d.FS.PathJoin(d.Root, key))
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s", chain.ErrNotArchived, key)
	}
	return file, err
}
