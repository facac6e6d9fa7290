package cold

import (
	"cmp"
	"context"
	"crypto/cipher"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/background"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

const (
	// maxOpenFileCount summaries stay open, because opening one costs several times what reading a page does.
	maxOpenFileCount = 512
	// fetcherCount summaries are fetched at once.
	fetcherCount = 4
)

// fileCache keeps copies of summaries and of a catalog in Options.Directory, each under the name of its object. They
// stay encrypted, so every read verifies them.
type fileCache struct {
	store *Store
	slots [maxOpenFileCount]openSummary
	// filled is the catalog of the last complete fill, or nil once a file has been found damaged or deleted.
	filled atomic.Pointer[filledCache]
	// hasMissed reports that a read has lacked a file since filled was last set.
	hasMissed atomic.Bool
}

type filledCache struct {
	catalog *catalog
	names   map[string]bool
}

// openSummary is a slot of a direct-mapped cache.
type openSummary struct {
	mutex sync.RWMutex
	// file is nil in an empty slot.
	file   vfs.File
	id     objectID
	cipher cipher.AEAD
}

func (c *fileCache) getPath(name string) string {
	return c.store.options.FS.PathJoin(c.store.options.Directory, name)
}

// LacksFilters reports whether lookups of new keys wait for files that the cache has yet to fetch, as on a new node.
func (s *Store) LacksFilters() bool { return s.files.hasMissed.Load() && s.files.filled.Load() == nil }

// discardFile makes the next fill fetch a file that cannot be read.
func (c *fileCache) discardFile(name string, cause error) {
	if !errors.Is(cause, fs.ErrNotExist) {
		_ = c.store.options.FS.Remove(c.getPath(name)) // Otherwise the next read fails again.
	}
	if filled := c.filled.Load(); filled != nil && filled.names[name] {
		c.filled.CompareAndSwap(filled, nil)
	} else if filled == nil {
		c.hasMissed.Store(true)
	}
}

func (c *fileCache) readCatalog(head *Head) (plaintext []byte, isCached bool) {
	if c.store.options.Directory == "" {
		return nil, false
	}
	file, err := c.store.options.FS.Open(c.getPath(head.getCatalogName()))
	if err == nil {
		plaintext, err = readFileFrame(file, c.store.newCipher(head.catalogID), 0, 0, head.catalogBytes)
		_ = file.Close() // It was only read.
	}
	if err != nil {
		c.discardFile(head.getCatalogName(), err)
	}
	return plaintext, err == nil
}

// readFileFrame reads the frame at offset of an object, from a file that starts at fileOffset.
func readFileFrame(file vfs.File, aead cipher.AEAD, fileOffset, offset, length int64) ([]byte, error) {
	frame := make([]byte, length)
	if err := damage.ReadAt(file, frame, offset-fileOffset); err != nil {
		return nil, err
	}
	return openFrame(aead, frame, offset)
}

func (c *fileCache) readSummaryFrame(t *Table, offset, length int64) (plaintext []byte, isCached bool) {
	if c.store.options.Directory == "" {
		return nil, false
	}
	slot := &c.slots[t.getHash()%maxOpenFileCount]
	plaintext, err := c.readSlot(slot, t, offset, length)
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			slot.closeFile()
		}
		c.discardFile(t.getName(), err)
	}
	return plaintext, err == nil
}

func (c *fileCache) readSlot(slot *openSummary, t *Table, offset, length int64) ([]byte, error) {
	slot.mutex.RLock()
	if slot.file != nil && slot.id == t.objectID {
		defer slot.mutex.RUnlock()
		return readFileFrame(slot.file, slot.cipher, t.indexOffset, offset, length)
	}
	slot.mutex.RUnlock()
	file, err := c.store.options.FS.Open(c.getPath(t.getName()))
	if err != nil {
		return nil, err
	}
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	slot.replaceFileLocked(file)
	slot.id, slot.cipher = t.objectID, c.store.newCipher(t.objectID)
	return readFileFrame(file, slot.cipher, t.indexOffset, offset, length)
}

func (o *openSummary) replaceFileLocked(file vfs.File) {
	if o.file != nil {
		_ = o.file.Close() // It was only read.
	}
	o.file = file
}

func (o *openSummary) closeFile() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.replaceFileLocked(nil)
}

// closeFiles makes later reads open their files again.
func (c *fileCache) closeFiles() {
	for index := range c.slots {
		c.slots[index].closeFile()
	}
}

// cachedPart is the range of an object that a file holds.
type cachedPart struct {
	name           string
	offset, length int64
}

// selectParts returns the catalog, and the summaries that fit. Each run costs a lookup one read, so the smaller runs
// have precedence.
func (c *fileCache) selectParts(next *catalog) []cachedPart {
	parts := []cachedPart{{next.head.getCatalogName(), 0, next.head.catalogBytes}}
	freeBytes := c.store.options.CacheBytes
	for _, listed := range next.listTables() {
		if freeBytes -= listed.getSummaryBytes(); freeBytes < 0 {
			break
		}
		parts = append(parts, cachedPart{listed.getName(), listed.indexOffset, listed.getSummaryBytes()})
	}
	return parts
}

// switchCatalog fetches the files of next, makes it serve, and removes all other files. If the archive fails, the
// earlier catalog goes on serving. Its calls must not overlap.
func (c *fileCache) switchCatalog(ctx context.Context, next *catalog, budget *background.Budget) error {
	options := &c.store.options
	if filled := c.filled.Load(); options.Directory == "" || filled != nil && filled.catalog == next {
		c.store.serving.Store(next)
		return nil
	}
	if err := durable.CreateDirectory(options.FS, options.Directory); err != nil {
		return err
	}
	storedNames, err := options.FS.List(options.Directory)
	if err != nil {
		return err
	}
	slices.Sort(storedNames)
	filled := &filledCache{catalog: next, names: map[string]bool{}}
	missing := slices.DeleteFunc(c.selectParts(next), func(part cachedPart) bool {
		filled.names[part.name] = true
		_, isStored := slices.BinarySearch(storedNames, part.name)
		return isStored
	})
	fetchErr := c.fetchParts(ctx, missing, budget)
	if fetchErr != nil && !isDamagedObject(fetchErr) {
		return fetchErr
	}
	c.store.serving.Store(next)
	for _, name := range storedNames {
		if !filled.names[name] {
			err = errors.Join(err, options.FS.Remove(c.getPath(name)))
		}
	}
	c.closeFiles() // An open file keeps its disk space.
	if err = cmp.Or(err, fetchErr); err == nil {
		c.filled.Store(filled)
		c.hasMissed.Store(false)
	}
	return err
}

// fetchParts goes on after a damaged object, which must not keep the other filters from the disk. It leaves out what
// the disk has no room for.
func (c *fileCache) fetchParts(ctx context.Context, parts []cachedPart, budget *background.Budget) (damageErr error) {
	options := &c.store.options
	for group := range slices.Chunk(parts, fetcherCount) {
		var byteCount int64
		for _, part := range group {
			byteCount += part.length
		}
		usage, err := options.FS.GetDiskUsage(options.Directory)
		if err == nil && int64(usage.AvailBytes)-byteCount < 2*options.ReserveBytes {
			break
		}
		var fetchers sync.WaitGroup
		failures := make([]error, len(group))
		for index, part := range group {
			fetchers.Go(func() { failures[index] = c.fetchPart(ctx, part) })
		}
		fetchers.Wait()
		for _, err := range append(failures, budget.SpendBytes(ctx, int(byteCount), minShare)) {
			if err != nil && !isDamagedObject(err) {
				return err
			}
			damageErr = cmp.Or(damageErr, err)
		}
	}
	return damageErr
}

func (c *fileCache) fetchPart(ctx context.Context, part cachedPart) error {
	content, err := c.store.requestRange(ctx, part.name, part.offset, part.length)
	if err != nil {
		return err
	}
	return durable.WriteBytes(c.store.options.FS, c.getPath(part.name), content)
}
