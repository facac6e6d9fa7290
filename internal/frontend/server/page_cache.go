package server

import (
	"crypto/sha256"
	"sync"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

const (
	maxPageCacheBytes = 16 << 20
	// cachedPageOverheadBytes is charged for each page's bookkeeping and key.
	cachedPageOverheadBytes = 512
)

// pageKey is all that the contents of a watch's next page depend on, apart from where the page ends.
type pageKey struct {
	view                                   nerovav1.View
	privateIndex, sharedIndex              uint64
	isTransactionsOnly, includeRaw, isJSON bool
	offset                                 changeOffset
	// filterDigest has a fixed size, so that cachedPageOverheadBytes covers the key.
	filterDigest [sha256.Size]byte
}

// encodedPage is an immutable page of a watch.
type encodedPage struct {
	// data is an EntryPage in Protobuf, or its entries as JSON Lines.
	data    []byte
	next    viewCursor
	isAtEnd bool
	// readTime is before the page was read.
	readTime time.Time
}

// pageCache holds the latest pages of all watches. Watches that are at one cursor take the same page
// and stay together, so each entry is read and encoded about once. It is safe for concurrent use.
type pageCache struct {
	mutex sync.Mutex
	pages map[pageKey]*encodedPage
	// keys lists the keys of pages, oldest first.
	keys      []pageKey
	byteCount int
}

// findPage returns the page at key, or nil. It omits a page that reached the end of the view before
// startTime, because a watch reports the end only after every entry that preceded its start.
func (c *pageCache) findPage(key pageKey, startTime time.Time) *encodedPage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if page := c.pages[key]; page != nil && (!page.isAtEnd || page.readTime.After(startTime)) {
		return page
	}
	return nil
}

// addPage stores page, unless key has one, and evicts the oldest pages beyond maxPageCacheBytes.
func (c *pageCache) addPage(key pageKey, page *encodedPage) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pages[key] != nil {
		return
	}
	if c.pages == nil {
		c.pages = map[pageKey]*encodedPage{}
	}
	c.pages[key], c.keys = page, append(c.keys, key)
	for c.byteCount += cap(page.data) + cachedPageOverheadBytes; c.byteCount > maxPageCacheBytes; c.keys = c.keys[1:] {
		c.byteCount -= cap(c.pages[c.keys[0]].data) + cachedPageOverheadBytes
		delete(c.pages, c.keys[0])
	}
}
