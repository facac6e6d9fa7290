package archive

import (
	"errors"
	"io"
	"os"
	"path"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// EdgeCache keeps the objectEdges of each object in a local file. Its files can be deleted at any time, and its
// failures cost only requests. A nil EdgeCache keeps nothing.
type EdgeCache struct {
	FS        vfs.FS
	Directory string

	writeMutex sync.Mutex
}

func (c *EdgeCache) getPath(key string) string { return c.FS.PathJoin(c.Directory, path.Base(key)) }

func (c *EdgeCache) hasEdges(key string) bool {
	if c == nil {
		return false
	}
	_, err := c.FS.Stat(c.getPath(key))
	return err == nil
}

func (c *EdgeCache) loadEdges(key string) (objectEdges, error) {
	if c == nil {
		return objectEdges{}, os.ErrNotExist
	}
	file, err := c.FS.Open(c.getPath(key))
	if err != nil {
		return objectEdges{}, err
	}
	data, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return objectEdges{}, err
	}
	return decodeEdges(data)
}

func (c *EdgeCache) storeEdges(key string, edges objectEdges) {
	if c == nil {
		return
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if durable.CreateDirectory(c.FS, c.Directory) == nil {
		_ = durable.WriteBytes(c.FS, c.getPath(key), edges.encode())
	}
}

func (c *EdgeCache) removeEdges(key string) {
	if c != nil {
		_ = c.FS.Remove(c.getPath(key))
	}
}
