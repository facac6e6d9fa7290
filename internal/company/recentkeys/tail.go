// Package recentkeys decodes the newest private entries once for all mirrors of records. It wakes only the mirrors of a
// changed prefix, and tells each which entries to read (journal/watches.md). It holds keys, and never a value.
package recentkeys

import (
	"context"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// maxKeyBytes bounds the keys, each of which counts keyOverheadBytes more.
	maxKeyBytes      = 8 << 20
	keyOverheadBytes = 32
	// A Tail that is more than maxLagCount entries behind starts again at the chain's end.
	maxLagCount = 32 << 10
	// readInterval lets one read cover many commits.
	readInterval = 2 * time.Millisecond
	// A Tail stops reading, and releases its keys, after idleTimeout without a call of WaitForChange.
	idleTimeout = 5 * time.Second
	// waitPerMirror limits the waits that end without a change to about 1,000 a second in all.
	waitPerMirror = time.Millisecond
)

// Chain is the private chain of one open storage. Its values must be comparable.
type Chain interface {
	Read(ctx context.Context, start, end uint64, visit func(index uint64, data []byte) error) error
}

// Options connects a Tail to a node.
type Options struct {
	// Lifetime ends the Tail's goroutine.
	Lifetime context.Context
	// UseChain waits until the chain has more than size entries, and calls use with it and its size.
	UseChain func(ctx context.Context, size uint64, use func(source Chain, size uint64) error) error
	// ListKeys returns the keys that an encoded entry writes.
	ListKeys func(data []byte) ([]string, error)
}

// Tail follows the end of the private chain while mirrors wait. It is safe for concurrent use.
type Tail struct {
	options Options

	mutex     sync.RWMutex
	isRunning bool
	lastUse   time.Time
	// keys holds the writes of the entries of source from start to end, in order. source is nil before the first read.
	source     Chain
	start, end uint64
	keys       []writtenKey
	keyBytes   int
	waiters    waiterSet
}

type writtenKey struct {
	index uint64
	key   string
}

// NewTail returns a Tail that reads nothing until a mirror waits.
func NewTail(options Options) *Tail {
	return &Tail{options: options, waiters: waiterSet{byLength: map[int]map[string]map[*waiter]struct{}{}}}
}

// WaitForChange is called when the chain has the entry at start. It returns once an entry from there on writes a key
// under prefix, or may do so, or ctx has ended. Otherwise it waits for a time that grows with the number of mirrors, so
// that a cursor also advances without a change.
func (t *Tail) WaitForChange(ctx context.Context, prefix string, start uint64) {
	t.mutex.Lock()
	if t.lastUse = time.Now(); !t.isRunning {
		t.isRunning, t.start, t.end = true, start, start
		go t.followChain(start)
	}
	keys, isCovered := t.keys, start >= t.start
	if !isCovered {
		t.mutex.Unlock()
		return
	}
	waiting := t.waiters.add(prefix, start)
	timeout := time.Duration(t.waiters.count) * waitPerMirror
	t.mutex.Unlock()

	if len(listIndexes(keys, prefix, start, 1)) == 0 {
		select {
		case <-waiting.changed:
		case <-time.After(timeout):
		case <-ctx.Done():
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.waiters.remove(prefix, waiting)
}

// FindChanges returns the indexes of all entries of source from start to end that write a key under prefix, and
// chooses end so that they are at most limit. If the Tail does not cover start, end is start.
func (t *Tail) FindChanges(source Chain, prefix string, start uint64, limit int) (indexes []uint64, end uint64) {
	t.mutex.RLock()
	keys, end, isCovered := t.keys, t.end, t.source == source && start >= t.start && start < t.end
	t.mutex.RUnlock()
	if !isCovered {
		return nil, start
	}
	if indexes = listIndexes(keys, prefix, start, limit+1); len(indexes) > limit {
		return indexes[:limit], indexes[limit]
	}
	return indexes, end
}

// listIndexes needs no lock, because the elements of Tail.keys never change.
func listIndexes(keys []writtenKey, prefix string, start uint64, limit int) (indexes []uint64) {
	for _, written := range keys[sort.Search(len(keys), func(offset int) bool { return keys[offset].index >= start }):] {
		if strings.HasPrefix(written.key, prefix) && (indexes == nil || indexes[len(indexes)-1] != written.index) {
			if indexes = append(indexes, written.index); len(indexes) == limit {
				break
			}
		}
	}
	return indexes
}

// followChain reads from index end on, until the Tail is idle or a read fails. A mirror's own scan reports the cause.
func (t *Tail) followChain(end uint64) {
	for isRunning := true; isRunning; {
		ctx, cancel := context.WithTimeout(t.options.Lifetime, idleTimeout)
		err := t.options.UseChain(ctx, end, func(source Chain, size uint64) error {
			err := t.readEntries(ctx, source, end, size)
			end = size
			return err
		})
		hasFailed := err != nil && (ctx.Err() == nil || end != t.getEnd())
		cancel()
		isRunning = !t.stopIfUnused(hasFailed || !timing.Sleep(t.options.Lifetime, readInterval))
	}
}

func (t *Tail) getEnd() uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.end
}

func (t *Tail) stopIfUnused(mustStop bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !mustStop && time.Since(t.lastUse) < idleTimeout {
		return false
	}
	t.restartLocked(nil, 0)
	t.isRunning = false
	return true
}

// restartLocked forgets all keys, so each waiting mirror must scan for itself.
func (t *Tail) restartLocked(source Chain, start uint64) {
	t.source, t.start, t.end, t.keys, t.keyBytes = source, start, start, nil, 0
	t.waiters.wakeAll()
}

func (t *Tail) readEntries(ctx context.Context, source Chain, start, end uint64) error {
	t.mutex.Lock()
	if t.source == nil {
		t.source = source
	}
	if t.source != source || end-start > maxLagCount {
		defer t.mutex.Unlock()
		t.restartLocked(source, end)
		return nil
	}
	t.mutex.Unlock()
	return source.Read(ctx, start, end, func(index uint64, data []byte) error {
		keys, err := t.options.ListKeys(data)
		if err == nil {
			t.addEntry(index, keys)
		}
		return err
	})
}

func (t *Tail) addEntry(index uint64, keys []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range keys {
		t.keys, t.keyBytes = append(t.keys, writtenKey{index, key}), t.keyBytes+len(key)+keyOverheadBytes
		t.waiters.wakeMatching(key, index)
	}
	if t.end = index + 1; t.keyBytes <= maxKeyBytes {
		return
	}
	for len(t.keys) > 0 && (t.keyBytes > maxKeyBytes/2 || t.keys[0].index < t.start) {
		t.start, t.keyBytes = t.keys[0].index+1, t.keyBytes-len(t.keys[0].key)-keyOverheadBytes
		t.keys = t.keys[1:]
	}
	t.keys = slices.Clone(t.keys)
}
