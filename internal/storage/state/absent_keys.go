package state

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
)

// maxSkippedKeyCount bounds the search in absentKeys. A key is skipped if it is cached or never read.
const maxSkippedKeyCount = 32

// absentKeys lists keys that no table held, in the order of their expected reads. Those reads need no filter.
type absentKeys struct {
	keys [][]byte
	// flushedSequence is the cache's from before the filters were checked.
	flushedSequence uint64
	// lastIndex is that of the key that was last found.
	lastIndex atomic.Int64
}

// PrepareRows is LoadRows for keys that may be cached, in the order in which they will be read. It overwrites
// keys, and takes readLock, the caller's, only for those that may be stored.
func (s *Store) PrepareRows(keys [][]byte, readLock sync.Locker) LoadedRows {
	absent := &absentKeys{flushedSequence: s.cache.flushedSequence.Load()}
	keys, absent.keys = s.tree.GetManifest().SplitKeys(keys)
	if len(keys) > 0 {
		readLock.Lock()
		keys = slices.DeleteFunc(keys, func(key []byte) bool {
			_, _, isCached := s.cache.lookUp(key)
			return isCached
		})
		readLock.Unlock()
	}
	loaded := s.LoadRows(keys)
	loaded.absent = absent
	return loaded
}

// isKnownAbsent reports whether key, which is not cached, is among the next absent keys of the last InstallRows.
func (s *Store) isKnownAbsent(key []byte) bool {
	absent := s.absent
	if absent == nil || s.cache.reclaimedSequence > absent.flushedSequence {
		return false // A newer row may have been flushed and evicted.
	}
	start := int(absent.lastIndex.Load())
	for index := start; index < min(start+maxSkippedKeyCount, len(absent.keys)); index++ {
		if bytes.Equal(absent.keys[index], key) {
			absent.lastIndex.Store(int64(index))
			return true
		}
	}
	return false
}
