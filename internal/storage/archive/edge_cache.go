package archive

import (
	"errors"
	"io"
	"math"
	"os"
	"path"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// EdgeCache keeps the objectEdges of the most recently used objects in local files. Its files can be deleted at any
// time, and its failures cost only requests. A nil EdgeCache keeps nothing.
type EdgeCache struct {
	fs        vfs.FS
	directory string
	maxBytes  int64

	// writeMutex serializes the writes of files. It is taken before mutex, which thus never waits for a sync.
	writeMutex sync.Mutex
	mutex      sync.Mutex
	// sizes has the length of each file by its name. It is nil until the first use has listed the directory.
	sizes      *simplelru.LRU[string, int64]
	totalBytes int64
	hasEvicted bool
}

// NewEdgeCache returns a cache whose files in directory have at most maxBytes. It does no I/O.
func NewEdgeCache(fs vfs.FS, directory string, maxBytes int64) *EdgeCache {
	return &EdgeCache{fs: fs, directory: directory, maxBytes: maxBytes}
}

func (c *EdgeCache) getPath(name string) string { return c.fs.PathJoin(c.directory, name) }

// lockSizes returns the function that unlocks. Its first call takes the newest segments for the most recently used.
func (c *EdgeCache) lockSizes() (unlock func()) {
	c.mutex.Lock()
	if c.sizes == nil {
		c.sizes, _ = simplelru.NewLRU(math.MaxInt, func(name string, size int64) { // Only a size below 1 is an error.
			c.totalBytes -= size
			_ = c.fs.Remove(c.getPath(name))
		})
		names, _ := c.fs.List(c.directory)
		slices.Sort(names)
		for _, name := range names {
			if info, err := c.fs.Stat(c.getPath(name)); err == nil {
				c.addFileLocked(name, info.Size())
			}
		}
	}
	return c.mutex.Unlock
}

func (c *EdgeCache) addFileLocked(name string, size int64) {
	previousSize, _ := c.sizes.Peek(name)
	c.sizes.Add(name, size)
	for c.totalBytes += size - previousSize; c.totalBytes > c.maxBytes; {
		c.sizes.RemoveOldest()
		c.hasEvicted = true
	}
}

// hasRoom reports whether edges that no read has asked for may be added. Those would otherwise evict each other.
func (c *EdgeCache) hasRoom() bool {
	if c == nil {
		return false
	}
	defer c.lockSizes()()
	return c.totalBytes < c.maxBytes*3/4 && !c.hasEvicted
}

func (c *EdgeCache) hasEdges(key string) bool {
	defer c.lockSizes()()
	return c.sizes.Contains(path.Base(key))
}

// markUsed reports whether the cache has the file called name.
func (c *EdgeCache) markUsed(name string) bool {
	defer c.lockSizes()()
	_, isCached := c.sizes.Get(name)
	return isCached
}

func (c *EdgeCache) loadEdges(key string) (objectEdges, error) {
	if c == nil || !c.markUsed(path.Base(key)) {
		return objectEdges{}, os.ErrNotExist
	}
	file, err := c.fs.Open(c.getPath(path.Base(key)))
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
	name, data := path.Base(key), edges.encode()
	if durable.CreateDirectory(c.fs, c.directory) == nil && durable.WriteBytes(c.fs, c.getPath(name), data) == nil {
		defer c.lockSizes()()
		c.addFileLocked(name, int64(len(data)))
	}
}

func (c *EdgeCache) removeEdges(key string) {
	if c != nil {
		defer c.lockSizes()()
		c.sizes.Remove(path.Base(key))
	}
}
