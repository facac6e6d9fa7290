package recentkeys

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

// modelNode has a chain whose entries are lists of keys.
type modelNode struct {
	mutex     sync.Mutex
	entries   []string
	source    *modelChain
	readCount atomic.Int64
	isFailing atomic.Bool
}

type modelChain struct{ node *modelNode }

func (c *modelChain) Read(_ context.Context, start, end uint64, visit func(uint64, []byte) error) (err error) {
	entries, _ := c.node.getState()
	for index := start; index < end && err == nil; index++ {
		if c.node.readCount.Add(1); c.node.isFailing.Load() {
			return errors.New("the block is damaged")
		}
		err = visit(index, []byte(entries[index]))
	}
	return err
}

func (n *modelNode) getState() ([]string, *modelChain) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.entries, n.source
}

func (n *modelNode) appendEntries(entries ...string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.entries = append(n.entries, entries...)
}

func (n *modelNode) replaceStorage() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.source = &modelChain{n}
}

func (n *modelNode) useChain(ctx context.Context, size uint64, use func(Chain, uint64) error) error {
	for ; ctx.Err() == nil; timing.Sleep(ctx, time.Millisecond) {
		if entries, source := n.getState(); uint64(len(entries)) > size {
			return use(source, uint64(len(entries)))
		}
	}
	return ctx.Err()
}

func startTail(t *testing.T) (*modelNode, *Tail) {
	n := &modelNode{}
	n.replaceStorage()
	return n, NewTail(Options{
		Lifetime: t.Context(), UseChain: n.useChain,
		ListKeys: func(data []byte) ([]string, error) { return strings.Fields(string(data)), nil },
	})
}

func TestOneReadOfEachEntryWakesOnlyItsMirrors(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const mirrorCount = 1000
		n, tail := startTail(t)
		n.appendEntries("other")
		var isAwake [mirrorCount]atomic.Bool
		for number := range mirrorCount {
			go func() {
				tail.WaitForChange(t.Context(), fmt.Sprintf("voyage/%d/", number), 0)
				isAwake[number].Store(true)
			}()
			time.Sleep(time.Microsecond)
		}
		n.appendEntries("voyage/900/a voyage/900/b voyage/90", "voyage/500/a", "other")
		time.Sleep(10 * time.Millisecond)
		for number := 20; number < mirrorCount; number++ { // The first ones have short timeouts.
			require.Equal(t, number == 500 || number == 900, isAwake[number].Load(), "mirror %d", number)
		}
		indexes, end := tail.FindChanges(n.source, "voyage/", 0, 10)
		require.Equal(t, []uint64{1, 2}, indexes)
		require.EqualValues(t, 4, end)
		require.EqualValues(t, 4, n.readCount.Load())

		time.Sleep(mirrorCount * waitPerMirror)
		require.True(t, isAwake[mirrorCount-1].Load())
		time.Sleep(3 * idleTimeout)
		n.appendEntries("other")
		time.Sleep(time.Second)
		require.EqualValues(t, 4, n.readCount.Load(), "an idle tail reads nothing")
		tail.mutex.RLock()
		defer tail.mutex.RUnlock()
		require.Empty(t, tail.keys)
		require.Empty(t, tail.waiters.byLength)
	})
}

func TestFoundChangesEqualAScanUnderBurstsFailuresAndReplacedStorages(t *testing.T) {
	for seed := range uint64(4) {
		virtualtime.RunTest(t, func(t *testing.T) {
			n, tail := startTail(t)
			random, padding := rand.New(rand.NewPCG(seed, 0)), strings.Repeat("x", 1000)
			coveredCount := 0
			for range 300 {
				for range 1 + random.IntN(100) {
					n.appendEntries(strings.Repeat(fmt.Sprint(random.IntN(200), padding, " "), random.IntN(3)))
				}
				switch n.isFailing.Store(false); random.IntN(100) {
				case 0:
					n.replaceStorage()
				case 1:
					n.isFailing.Store(true)
				case 2:
					n.appendEntries(make([]string, maxLagCount)...)
				}
				entries, source := n.getState()
				start := uint64(max(0, len(entries)-1-random.IntN(1<<random.IntN(14))))
				prefix := fmt.Sprint(random.IntN(30))
				tail.WaitForChange(t.Context(), prefix, start)
				time.Sleep(time.Duration(random.IntN(5000)) * time.Microsecond)

				indexes, end := tail.FindChanges(source, prefix, start, 50)
				var expected []uint64
				for index := start; index < end; index++ {
					if strings.HasPrefix(entries[index], prefix) {
						expected = append(expected, index)
					}
				}
				require.True(t, slices.Equal(expected, indexes), "seed %d: %v, expected %v", seed, indexes, expected)
				if end > start {
					coveredCount++
				}
				tail.mutex.RLock()
				assert.LessOrEqual(t, tail.keyBytes, maxKeyBytes)
				tail.mutex.RUnlock()
			}
			require.Greater(t, coveredCount, 100)
		})
	}
}
