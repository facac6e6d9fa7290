package state

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// recoverRows opens directory and returns its metadata and rows.
func recoverRows(t *testing.T, fs vfs.FS, directory string) (string, []string) {
	t.Helper()
	store, err := Open(fs, directory, Options{CacheBytes: smallCache.CacheBytes, DisableBackgroundWork: true})
	require.NoError(t, err)
	rows := collectRows(t, store.NewIterator(nil, nil))
	require.NoError(t, store.Close())
	return string(store.GetMetadata()), rows
}

// TestPowerLossKeepsWholeFlushes takes a crash image before every write operation of Open,
// the flushes and the merges.
func TestPowerLossKeepsWholeFlushes(t *testing.T) {
	type crashImage struct {
		fs             *vfs.MemFS
		committedCount int64
	}
	var (
		mutex          sync.Mutex
		images         []crashImage
		committedCount atomic.Int64
	)
	memory, crashRandom := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	captureImage := func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			count := committedCount.Load()
			configuration := vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 50, 100}[crashRandom.IntN(3)], RNG: crashRandom}
			images = append(images, crashImage{memory.CrashClone(configuration), count})
		}
		return nil
	}
	fs := errorfs.Wrap(memory, errorfs.InjectorFunc(captureImage))
	store := openStore(t, fs, testDirectory, smallCache)
	random, model := rand.New(rand.NewPCG(1, 2)), rowModel{}
	expectedRows := [][]string{{}}
	for flushCount := 1; flushCount <= 20; flushCount++ {
		for range 300 {
			applyRandomWrite(random, store, model)
		}
		expectedRows = append(expectedRows, model.listRows(nil, nil))
		require.NoError(t, store.BeginFlush(make([]byte, flushCount)).Commit())
		committedCount.Add(1)
		require.NoError(t, captureImage(errorfs.Op{Kind: errorfs.OpFileSync}))
		if flushCount%7 == 0 {
			require.NoError(t, store.Close())
			store = openStore(t, fs, testDirectory, smallCache)
		}
	}
	require.NoError(t, store.Close())
	for _, image := range images {
		metadata, rows := recoverRows(t, image.fs, testDirectory)
		require.GreaterOrEqual(t, int64(len(metadata)), image.committedCount)
		require.Equal(t, expectedRows[len(metadata)], rows)
	}
}

func TestFullDiskKeepsPreviousFlush(t *testing.T) {
	memory := vfs.NewMem()
	var isFull atomic.Bool
	store := openStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	})), testDirectory, smallCache)
	store.Put([]byte("a"), []byte("1"))
	require.NoError(t, store.BeginFlush([]byte("first")).Commit())
	isFull.Store(true)
	store.Put([]byte("a"), []byte("2"))
	require.ErrorIs(t, store.BeginFlush([]byte("second")).Commit(), syscall.ENOSPC)
	require.ErrorIs(t, store.Err(), syscall.ENOSPC)
	require.NotErrorIs(t, store.Err(), ErrDamaged)
	isFull.Store(false)
	require.NoError(t, store.Close())

	metadata, rows := recoverRows(t, memory, testDirectory)
	require.Equal(t, "first", metadata)
	require.Equal(t, []string{"a=1"}, rows)
}

// createFlushedStore returns a closed store, its file names, and the model after each flush.
func createFlushedStore(t testing.TB) (*vfs.MemFS, []string, []rowModel) {
	memory := vfs.NewCrashableMem()
	store := openStore(t, memory, testDirectory, Options{DisableBackgroundWork: true})
	random, model, models := rand.New(rand.NewPCG(2, 2)), rowModel{}, []rowModel{{}}
	for flushCount := 1; flushCount <= 3; flushCount++ {
		for range 200 {
			applyRandomWrite(random, store, model)
		}
		models = append(models, maps.Clone(model))
		require.NoError(t, store.BeginFlush(make([]byte, flushCount)).Commit())
	}
	require.NoError(t, store.Close())
	names, err := memory.List(testDirectory)
	require.NoError(t, err)
	slices.Sort(names)
	return memory, slices.DeleteFunc(names, func(name string) bool {
		return name == "lock"
	}), models
}

// requireLastFlush requires that a store has all rows of the last of models.
func requireLastFlush(t *testing.T, fs vfs.FS, models []rowModel) {
	t.Helper()
	store, model := openStore(t, fs, testDirectory, Options{DisableBackgroundWork: true}), models[len(models)-1]
	require.Len(t, store.GetMetadata(), len(models)-1)
	for key, expected := range model {
		value, found := store.Get([]byte(key))
		require.True(t, found && string(value) == expected, "Get(%q)", key)
	}
	require.Equal(t, model.listRows(nil, nil), collectRows(t, store.NewIterator(nil, nil)))
	require.NoError(t, store.Err())
}

func flipBits(t *testing.T, memory *vfs.MemFS, name string, offset int, mask byte) {
	data, err := memory.UnsafeGetFileDataBuffer(memory.PathJoin(testDirectory, name))
	require.NoError(t, err)
	data[offset%len(data)] ^= mask
}

func TestFlippedBitInAnyFileIsRepaired(t *testing.T) {
	memory, names, models := createFlushedStore(t)
	random := rand.New(rand.NewPCG(3, 3))
	for _, name := range names {
		for _, maxOffset := range append([]int{10, 100, 1000}, slices.Repeat([]int{1 << 20}, 15)...) {
			image := memory.CrashClone(vfs.CrashCloneCfg{})
			flipBits(t, image, name, random.IntN(maxOffset), 1<<random.IntN(8))
			requireLastFlush(t, image, models)
		}
	}
}

func TestMissingFileIsDamage(t *testing.T) {
	memory, names, _ := createFlushedStore(t)
	for _, name := range names {
		image := memory.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, image.Remove(image.PathJoin(testDirectory, name)))
		store, err := Open(image, testDirectory, Options{})
		if name == "manifest-spare" { // Only a repair reads it.
			require.NoError(t, err)
			require.NoError(t, store.Close())
			continue
		}
		require.ErrorIs(t, err, ErrDamaged, name)
	}
}

func TestReadErrorIsDamageOnlyIfTheFileIsUnreadable(t *testing.T) {
	memory, _, _ := createFlushedStore(t)
	for readErr, isDamage := range map[error]bool{
		syscall.EIO: true, syscall.EBADMSG: true, syscall.ENOMEM: false, syscall.EACCES: false, syscall.EMFILE: false,
	} {
		fs := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isRead := operation.Kind == errorfs.OpFileReadAt || operation.Kind == errorfs.OpFileRead
			if isRead && strings.HasSuffix(operation.Path, ".blob") {
				return readErr
			}
			return nil
		}))
		store := openStore(t, fs, testDirectory, Options{DisableBackgroundWork: true})
		store.Preload([]byte("r"), []byte("s"))
		require.Error(t, store.Err())
		require.Equal(t, isDamage, errors.Is(store.Err(), ErrDamaged), store.Err())
		require.NoError(t, store.Close())
	}
}

func FuzzDamagedFile(f *testing.F) {
	memory, names, models := createFlushedStore(f)
	f.Add(uint8(0), uint16(100), byte(0xff))
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset uint16, mask byte) {
		image := memory.CrashClone(vfs.CrashCloneCfg{})
		flipBits(t, image, names[int(fileIndex)%len(names)], int(offset), mask)
		requireLastFlush(t, image, models)
	})
}
