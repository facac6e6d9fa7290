package state

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const testDirectory = "node/state"

// smallCache holds about a quarter of the keys of the randomized tests, and some of their filters.
var smallCache = Options{CacheBytes: 120 << 10, TableBytes: 8 << 10, IndexBytes: 4 << 10}

// rowModel is the reference model of a store.
type rowModel map[string]string

func (m rowModel) listRows(start, end []byte) []string {
	rows := []string{}
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if key >= string(start) && (end == nil || key < string(end)) {
			rows = append(rows, key+"="+m[key])
		}
	}
	return rows
}

func collectRows(t testing.TB, iterator *Iterator) []string {
	t.Helper()
	rows := []string{}
	for iterator.Next() {
		rows = append(rows, string(iterator.Key())+"="+string(iterator.Value()))
	}
	require.NoError(t, iterator.Close())
	return rows
}

func openStore(t testing.TB, fs vfs.FS, directory string, options Options) *Store {
	t.Helper()
	store, err := Open(fs, directory, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func generateKey(random *rand.Rand) []byte {
	number := random.IntN([]int{20, 4000}[random.IntN(2)])
	if number == 0 {
		return []byte{}
	}
	prefix := []string{"", "\x00", "record/booking/NRV-", "\xff\xff"}[number%4]
	return fmt.Appendf(nil, "%s%d%s", prefix, number/12, "\x00\x00"[:number/4%3])
}

func applyRandomWrite(random *rand.Rand, store *Store, model rowModel) {
	key := generateKey(random)
	if random.IntN(6) == 0 {
		store.Delete(key)
		delete(model, string(key))
		return
	}
	repeatCount := []int{0, 1, 1, 1, 10}[random.IntN(5)]
	if random.IntN(500) == 0 {
		repeatCount = 400
	}
	value := bytes.Repeat(binary.BigEndian.AppendUint64(nil, random.Uint64()), repeatCount)
	store.Put(key, value)
	model[string(key)] = string(value)
}

func TestRandomOperationsMatchModel(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runRandomOperations(t, rand.New(rand.NewPCG(seed, 0)), []Options{smallCache, {}}[seed%4/3], 60_000)
		})
	}
}

// runRandomOperations delays iterators, views, loaded rows and commits past later writes.
func runRandomOperations(t *testing.T, random *rand.Rand, options Options, operationCount int) {
	fs := vfs.NewMem()
	store := openStore(t, fs, testDirectory, options)
	model, committedModel, committedStep := rowModel{}, rowModel{}, -1
	var delayed []func()
	runDelayed := func(count int) {
		for range min(count, len(delayed)) {
			index := random.IntN(len(delayed))
			delayed[index]()
			delayed = slices.Delete(delayed, index, index+1)
		}
	}
	for step := range operationCount {
		switch choice := random.IntN(10_000); {
		case choice < 2:
			runDelayed(len(delayed))
			require.NoError(t, store.Close())
			store, model = openStore(t, fs, testDirectory, options), maps.Clone(committedModel)
			if committedStep >= 0 {
				require.Equal(t, fmt.Sprint(committedStep), string(store.GetMetadata()))
			}
		case choice < 20:
			flush, captured := store.BeginFlush(fmt.Append(nil, step)), maps.Clone(model)
			require.Zero(t, store.GetDirtyBytes())
			delayed = append(delayed, func() {
				require.NoError(t, flush.Commit())
				if step > committedStep {
					committedModel, committedStep = captured, step
				}
				require.Equal(t, fmt.Sprint(committedStep), string(store.GetMetadata()))
			})
		case choice < 45:
			start, end := generateKey(random), [][]byte{nil, generateKey(random)}[random.IntN(2)]
			iterator, expected := store.NewIterator(start, end), model.listRows(start, end)
			delayed = append(delayed, func() { require.Equal(t, expected, collectRows(t, iterator)) })
		case choice < 55:
			view, captured := store.NewView(), maps.Clone(model)
			delayed = append(delayed, func() { checkView(t, random, view, captured) })
		case choice < 75:
			keys := make([][]byte, 50)
			for index := range keys {
				keys[index] = generateKey(random)
			}
			loaded := store.LoadRows(keys)
			delayed = append(delayed, func() { store.InstallRows(loaded) })
		case choice < 160:
			runDelayed(1)
		case choice < 5000:
			applyRandomWrite(random, store, model)
		default:
			key := generateKey(random)
			store.Prefetch(key)
			store.Prefetch(generateKey(random))
			if choice%16 == 0 {
				_, _, err := store.ReadStored(key)
				require.NoError(t, err)
			}
			value, found := store.Get(key)
			if expected, isExpected := model[string(key)]; found != isExpected || string(value) != expected {
				t.Errorf("step %d: Get(%q) = %q, %v, expected %q, %v", step, key, value, found, expected, isExpected)
			}
		}
	}
	runDelayed(len(delayed))
	require.NoError(t, store.Err())
}

func checkView(t *testing.T, random *rand.Rand, view *View, model rowModel) {
	defer view.Close()
	for range 50 {
		key := generateKey(random)
		value, found, err := view.Get(key)
		require.NoError(t, err)
		expected, isExpected := model[string(key)]
		require.True(t, found == isExpected && string(value) == expected, "Get(%q)", key)
	}
	start := generateKey(random)
	require.Equal(t, model.listRows(start, nil), collectRows(t, view.NewIterator(start, nil)))
}

func FuzzOperations(f *testing.F) {
	f.Add(uint64(100), uint16(1))
	f.Add(uint64(101), uint16(60_000))
	f.Fuzz(func(t *testing.T, seed uint64, cacheBytes uint16) {
		runRandomOperations(t, rand.New(rand.NewPCG(seed, 0)), Options{CacheBytes: 4 * int64(cacheBytes)}, 5000)
	})
}

// TestConcurrentReadersSeeConsistentSnapshots moves units between counters, so every snapshot must
// have the same total.
func TestConcurrentReadersSeeConsistentSnapshots(t *testing.T) {
	const counterCount, initialValue = 5000, 1 << 20
	store := openStore(t, vfs.Default, t.TempDir(), smallCache)
	encode := func(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }
	for counter := range uint64(counterCount) {
		store.Put(encode(counter), encode(initialValue))
	}
	var lock sync.RWMutex
	var group sync.WaitGroup
	for range 3 {
		group.Go(func() {
			for range 40 {
				lock.RLock()
				iterator := store.NewIterator(nil, nil)
				for range 100 {
					if _, found := store.Get(encode(rand.Uint64N(counterCount))); !found {
						t.Error("Get did not find an existing counter")
					}
				}
				lock.RUnlock()
				var total uint64
				for iterator.Next() {
					total += binary.BigEndian.Uint64(iterator.Value())
				}
				if err := iterator.Close(); err != nil || total != counterCount*initialValue {
					t.Errorf("total is %d with error %v, expected %d", total, err, uint64(counterCount*initialValue))
				}
			}
		})
	}
	addToCounter := func(delta int64) {
		key := encode(rand.Uint64N(counterCount))
		value, _ := store.Get(key)
		store.Put(key, encode(binary.BigEndian.Uint64(value)+uint64(delta)))
	}
	for step := range 30_000 {
		lock.Lock()
		addToCounter(1)
		addToCounter(-1)
		if step%2000 == 0 {
			flush := store.BeginFlush(nil)
			group.Go(func() {
				if err := flush.Commit(); err != nil {
					t.Error(err)
				}
			})
		}
		lock.Unlock()
	}
	group.Wait()
	require.NoError(t, store.Err())
}

func TestCacheStaysWithinLimitAndKeepsHotRows(t *testing.T) {
	store := openStore(t, vfs.NewMem(), testDirectory, Options{CacheBytes: 1 << 20})
	cache, hotKey := store.cache, []byte("hot")
	store.Put(hotKey, []byte("value"))
	for number := range 200_000 {
		store.Put(fmt.Append(nil, "cold/", number), make([]byte, 30))
		if number%1000 == 0 {
			_, _, isCached := cache.lookUp(hotKey)
			require.True(t, isCached)
			require.LessOrEqual(t, cache.indexBytes+cache.dirty.allocatedBytes+cache.clean.allocatedBytes,
				cache.limitBytes*11/10)
		}
		if store.GetDirtyBytes() > 200<<10 {
			require.NoError(t, store.BeginFlush(nil).Commit())
		}
	}
}

func TestRowWhoseSizeVariesIsOverwrittenInPlace(t *testing.T) {
	store := openStore(t, vfs.NewMem(), testDirectory, Options{})
	key := []byte("key")
	store.Put(key, []byte("carrier1"))
	dirtyBytes := store.GetDirtyBytes()
	for _, expected := range []string{"port1", "", "insurer1"} {
		store.Delete(key)
		store.Put(key, []byte(expected))
		value, found := store.Get(key)
		require.True(t, found)
		require.Equal(t, expected, string(value))
	}
	require.Equal(t, dirtyBytes, store.GetDirtyBytes())
}

func TestPreloadCachesOnlyItsRangeAndAtMostHalfTheCache(t *testing.T) {
	fs, options := vfs.NewMem(), Options{CacheBytes: 1 << 20}
	store := openStore(t, fs, testDirectory, options)
	const rowCount = 20_000
	store.Put([]byte("a"), nil)
	for number := range rowCount {
		store.Put(fmt.Appendf(nil, "b%05d", number), []byte("a value of 20 bytes."))
	}
	store.Delete([]byte("b00001"))
	require.NoError(t, store.BeginFlush(nil).Commit())
	require.NoError(t, store.Close())

	store = openStore(t, fs, testDirectory, options)
	store.Preload([]byte("b"), []byte("c"))
	for key, expected := range map[string]string{"a": "", "b00000": "a value of 20 bytes.", "b00001": "",
		"b01000": "a value of 20 bytes.", "b19999": ""} {
		value, _, isCached := store.cache.lookUp([]byte(key))
		require.Equal(t, expected != "", isCached, key)
		require.Equal(t, expected, string(value), key)
	}
	require.NoError(t, store.Err())
}

func TestCachedGetAndPutDoNotAllocate(t *testing.T) {
	store := openStore(t, vfs.NewMem(), testDirectory, Options{})
	key, value := []byte("key"), []byte("value")
	store.Put(key, value)
	dirtyBytes := store.GetDirtyBytes()
	require.Zero(t, testing.AllocsPerRun(100, func() {
		store.Get(key)
		store.Put(key, value)
	}))
	require.Equal(t, dirtyBytes, store.GetDirtyBytes())
}

func TestLargeRowsAndMetadata(t *testing.T) {
	fs := vfs.NewMem()
	store := openStore(t, fs, testDirectory, smallCache)
	key, value, metadata := make([]byte, MaxKeyBytes), bytes.Repeat([]byte("v"), 3<<20), bytes.Repeat([]byte("m"), 20<<20)
	store.Put(key, value)
	require.NoError(t, store.BeginFlush(metadata).Commit())

	store.Put(append(key, 0), nil)
	require.ErrorContains(t, store.Err(), "key of 65536 bytes")
	require.Error(t, store.BeginFlush(nil).Commit())
	require.NoError(t, store.Close())
	require.ErrorIs(t, store.NewIterator(nil, nil).Close(), ErrClosed)

	store = openStore(t, fs, testDirectory, smallCache)
	stored, _ := store.Get(key)
	require.True(t, bytes.Equal(value, stored))
	require.True(t, bytes.Equal(metadata, store.GetMetadata()))
}
