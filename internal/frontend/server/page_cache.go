package server

import (
	"crypto/sha256"
	"sync"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	maxPageCacheBytes = 16 << 20
	// cachedPageOverheadBytes is charged for each page's bookkeeping and key.
	cachedPageOverheadBytes = 512
)

// pageKey is all that the contents of a watch's next page depend on, apart from when it is read.
type pageKey struct {
	view                                   nerovav1.View
	privateIndex, sharedIndex              uint64
	isTransactionsOnly, includeRaw, isJSON bool
	offset                                 changeOffset
	// filterDigest has a fixed size, so that cachedPageOverheadBytes covers the key.
	filterDigest [sha256.Size]byte
	// keyDigest identifies the encryption keys.
	keyDigest ledger.Hash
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

// findPage returns the page at key, or nil. It omits a page that was read before startTime, because a watch reflects
// every entry that preceded its start: in where the view ends, in the owners, and in the access to details.
func (c *pageCache) findPage(key pageKey, startTime time.Time) *encodedPage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if page := c.pages[key]; page != nil && page.readTime.After(startTime) {
		return page
	}
	return nil
}

// addPage stores page, which a watch from startTime has read, and evicts the oldest pages beyond maxPageCacheBytes. It
// replaces only a full page that this watch could not use, so that the watches at the end of the view stay together.
func (c *pageCache) addPage(key pageKey, page *encodedPage, startTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch stored := c.pages[key]; {
	case stored == nil:
		c.keys = append(c.keys, key)
	case stored.isAtEnd || stored.readTime.After(startTime):
		return
	default:
		c.byteCount -= cap(stored.data) + cachedPageOverheadBytes
	}
	if c.pages == nil {
		c.pages = map[pageKey]*encodedPage{}
	}
	c.pages[key] = page
	for c.byteCount += cap(page.data) + cachedPageOverheadBytes; c.byteCount > maxPageCacheBytes; c.keys = c.keys[1:] {
		c.byteCount -= cap(c.pages[c.keys[0]].data) + cachedPageOverheadBytes
		delete(c.pages, c.keys[0])
	}
}
