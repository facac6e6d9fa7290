package storage_test

import (
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/rowtable"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
)

func TestCrashAtEveryFileOperationRecoversOneWholeFlush(t *testing.T) {
	memory := vfs.NewCrashableMem()
	fixture := storagetest.New(t, memory, storagetest.GetOptions())
	require.NoError(t, fixture.Storage.Close())

	type crash struct {
		fs           *vfs.MemFS
		flushedCount int
	}
	var mutex sync.Mutex
	var crashes []crash
	flushedCount, random := 0, rand.New(rand.NewPCG(1, 1))
	var err error
	fixture.Storage, err = storage.Open(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			clone := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
			crashes = append(crashes, crash{clone, flushedCount})
		}
		return nil
	})), storagetest.Directory, fixture.Options)
	require.NoError(t, err)
	const step = 90
	for writeCount := step; writeCount <= 3*step; writeCount += step {
		fixture.WriteAndFlush(writeCount)
		mutex.Lock()
		flushedCount = writeCount
		mutex.Unlock()
	}
	require.NoError(t, fixture.Storage.Close())

	for _, crash := range crashes {
		recovered := storagetest.New(t, crash.fs, fixture.Options)
		writeCount, _ := strconv.Atoi(string(recovered.Storage.GetLane(storage.PrivateChain).GetMetadata()))
		require.Contains(t, []int{crash.flushedCount, crash.flushedCount + step}, writeCount)
		recovered.RequireWrites(writeCount)
		recovered.WriteAndFlush(4 * step)
		recovered.RequireWrites(4 * step)
		require.NoError(t, recovered.Storage.Close())
	}
}

// A resident table is outside the Go heap, so only Close returns its memory.
func TestCloseReleasesTheResidentTable(t *testing.T) {
	opened := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions()).Storage
	store := opened.GetLane(storage.SharedChain).State
	require.NoError(t, store.KeepResident([]byte("rows/"), rowtable.Layout{RowBytes: 2, KeyBytes: 1}))
	rows := store.GetResidentTable()
	require.NoError(t, rows.Put([]byte("ab")))
	require.NoError(t, opened.Close())
	require.Zero(t, rows.GetRowCount())
}
