package state

import (
	"fmt"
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
// the flushes and the compactions.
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
	fs := errorfs.Wrap(serializedLinkFS{memory, &mutex}, errorfs.InjectorFunc(captureImage))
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

// serializedLinkFS excludes Link during CrashClone. MemFS.Link read-locks twice and would deadlock.
type serializedLinkFS struct {
	vfs.FS
	mutex *sync.Mutex
}

func (fs serializedLinkFS) Link(oldName, newName string) error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.FS.Link(oldName, newName)
}

func TestCheckpointHoldsLastCommittedFlush(t *testing.T) {
	memory := vfs.NewCrashableMem()
	store := openStore(t, memory, testDirectory, Options{DisableBackgroundWork: true})
	store.Put([]byte("a"), []byte("1"))
	require.NoError(t, store.BeginFlush([]byte("first")).Commit())
	store.Put([]byte("a"), []byte("2"))
	flush := store.BeginFlush([]byte("second"))
	require.NoError(t, store.CreateCheckpoint("node/checkpoint"))
	require.Error(t, store.CreateCheckpoint("node/checkpoint"))
	require.NoError(t, flush.Commit())

	metadata, rows := recoverRows(t, memory.CrashClone(vfs.CrashCloneCfg{}), "node/checkpoint")
	require.Equal(t, "first", metadata)
	require.Equal(t, []string{"a=1"}, rows)
}

func TestFullDiskKeepsPreviousFlush(t *testing.T) {
	memory := vfs.NewMem()
	var isFull atomic.Bool
	store := openStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWrite {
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
		return !strings.HasSuffix(name, ".sst") && !strings.HasPrefix(name, "MANIFEST") && !strings.HasPrefix(name, "OPTIONS")
	}), models
}

// checkDamagedStore requires that a store either reports ErrDamaged or equals the model of the flush
// that its metadata names. That can be an earlier one, since a damaged manifest looks torn.
func checkDamagedStore(t *testing.T, fs vfs.FS, models []rowModel) {
	t.Helper()
	store, err := Open(fs, testDirectory, Options{DisableBackgroundWork: true})
	if err != nil {
		require.ErrorIs(t, err, ErrDamaged)
		return
	}
	defer func() { require.NoError(t, store.Close()) }()
	model := models[len(store.GetMetadata())]
	actual := rowModel{}
	for key := range models[len(models)-1] {
		value, found := store.Get([]byte(key))
		if store.Err() != nil {
			break
		}
		expected, isExpected := model[key]
		require.True(t, found == isExpected && string(value) == expected, "Get(%q)", key)
	}
	iterator := store.NewIterator(nil, nil)
	for iterator.Next() {
		actual[string(iterator.Key())] = string(iterator.Value())
	}
	if iterator.Close() != nil || store.Err() != nil {
		require.ErrorIs(t, store.Err(), ErrDamaged)
		return
	}
	require.Equal(t, model, actual)
}

func flipBits(t *testing.T, memory *vfs.MemFS, name string, offset int, mask byte) {
	data, err := memory.UnsafeGetFileDataBuffer(memory.PathJoin(testDirectory, name))
	require.NoError(t, err)
	data[offset%len(data)] ^= mask
}

func TestDamagedFileNeverYieldsWrongRows(t *testing.T) {
	memory, names, models := createFlushedStore(t)
	for fileIndex, name := range names {
		t.Run(fmt.Sprint("file=", name), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(3, uint64(fileIndex)))
			image := memory.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, image.Remove(image.PathJoin(testDirectory, name)))
			checkDamagedStore(t, image, models)
			for range 15 {
				image := memory.CrashClone(vfs.CrashCloneCfg{})
				flipBits(t, image, name, random.IntN(1<<20), 1<<random.IntN(8))
				checkDamagedStore(t, image, models)
			}
		})
	}
}

// TestDamagedTableFooterNeverYieldsWrongRows covers the only bytes of a table without a checksum.
func TestDamagedTableFooterNeverYieldsWrongRows(t *testing.T) {
	const footerBytes = 53
	memory, names, models := createFlushedStore(t)
	name := names[3]
	info, err := memory.Stat(memory.PathJoin(testDirectory, name))
	require.NoError(t, err)
	for bit := range 8 * footerBytes {
		image := memory.CrashClone(vfs.CrashCloneCfg{})
		flipBits(t, image, name, int(info.Size())-1-bit/8, 1<<(bit%8))
		checkDamagedStore(t, image, models)
	}
}

func FuzzDamagedFile(f *testing.F) {
	memory, names, models := createFlushedStore(f)
	f.Add(uint8(0), uint16(100), byte(0xff))
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset uint16, mask byte) {
		image := memory.CrashClone(vfs.CrashCloneCfg{})
		flipBits(t, image, names[int(fileIndex)%len(names)], int(offset), mask)
		checkDamagedStore(t, image, models)
	})
}
