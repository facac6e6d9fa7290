package archive

import (
	"errors"
	"io"
	"math"
	"os"
	"path"
	"slices"
	"sync"
	"sync/atomic"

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
	// erasureCount counts the calls of eraseEdges, so that edges that were fetched before one are not stored after it.
	erasureCount atomic.Uint64
	mutex        sync.Mutex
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

// beginFetch returns the function that stores edges which are fetched from now on.
func (c *EdgeCache) beginFetch(key string) (store func(objectEdges)) {
	if c == nil {
		return func(objectEdges) {}
	}
	erasureCount := c.erasureCount.Load()
	return func(edges objectEdges) { c.storeEdges(key, edges, erasureCount) }
}

func (c *EdgeCache) storeEdges(key string, edges objectEdges, erasureCount uint64) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.erasureCount.Load() != erasureCount {
		return
	}
	name, data := path.Base(key), edges.encode()
	if durable.CreateDirectory(c.fs, c.directory) == nil && durable.WriteBytes(c.fs, c.getPath(name), data) == nil {
		defer c.lockSizes()()
		c.addFileLocked(name, int64(len(data)))
	}
}

// eraseEdges durably removes the files whose names isErased selects, including those of interrupted writes.
func (c *EdgeCache) eraseEdges(isErased func(name string) bool) error {
	if c == nil {
		return nil
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.erasureCount.Add(1)
	names, err := c.fs.List(c.directory)
	for _, name := range names {
		if err == nil && isErased(name) {
			err = ignoreNotExist(c.fs.Remove(c.getPath(name)))
			c.removeEdges(name)
		}
	}
	if err == nil {
		err = durable.SyncDirectory(c.fs, c.directory)
	}
	return ignoreNotExist(err)
}

func (c *EdgeCache) removeEdges(key string) {
	if c != nil {
		defer c.lockSizes()()
		c.sizes.Remove(path.Base(key))
	}
}
