package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPageCacheEvictsTheOldestPages(t *testing.T) {
	var cache pageCache
	page := &encodedPage{data: make([]byte, maxPageCacheBytes/3), readTime: time.Now()}
	for index := range uint64(3) {
		cache.addPage(pageKey{privateIndex: index}, page, time.Time{})
	}
	require.Nil(t, cache.findPage(pageKey{privateIndex: 0}, time.Time{}))
	require.Same(t, page, cache.findPage(pageKey{privateIndex: 1}, time.Time{}))
	cache.addPage(pageKey{privateIndex: 3}, &encodedPage{data: make([]byte, maxPageCacheBytes)}, time.Time{})
	require.Empty(t, cache.pages)
	require.Zero(t, cache.byteCount)
}
