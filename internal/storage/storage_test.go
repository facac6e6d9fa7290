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

func TestOpenReportsDamageAndDiscardStartsEmpty(t *testing.T) {
	for _, pattern := range []string{"current/private/0000000001.segment", "current/shared/catalog"} {
		fixture := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
		fixture.WriteAndFlush(120)
		require.NoError(t, fixture.Storage.Close())
		fixture.FlipBit(pattern)
		_, err := storage.Open(fixture.FS, storagetest.Directory, fixture.Options)
		require.ErrorIs(t, err, storage.ErrDamaged, pattern)
		require.NoError(t, storage.Discard(fixture.FS, storagetest.Directory))
		fixture.Reopen()
		fixture.RequireWrites(0)
	}
}

func TestSegmentsAreKeptWhenTheStateIsMissing(t *testing.T) {
	fixture := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
	fixture.WriteAndFlush(500)
	require.NoError(t, fixture.Storage.Close())
	require.NoError(t, fixture.FS.RemoveAll(storagetest.Directory+"/current/tables"))
	for range 2 {
		fixture.Reopen()
		fixture.RequireWrites(0)
		_, err := fixture.FS.Stat(storagetest.Directory + "/discarded/private/0000000003.segment")
		require.NoError(t, err)
	}
}

func TestSecondDiscardKeepsTheLongerChains(t *testing.T) {
	fixture := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
	for _, writeCount := range []int{1, 500, 1} {
		fixture.WriteAndFlush(writeCount)
		require.NoError(t, fixture.Storage.Close())
		require.NoError(t, storage.Discard(fixture.FS, storagetest.Directory))
		fixture.Reopen()
		fixture.RequireWrites(0)
	}
	_, err := fixture.FS.Stat(storagetest.Directory + "/discarded/private/0000000003.segment")
	require.NoError(t, err)
}

func TestDamageInTheActiveSegmentFailsTheStorage(t *testing.T) {
	fixture := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
	fixture.WriteAndFlush(40)
	fixture.FlipBit("current/shared/0000000000.segment")
	require.ErrorIs(t, fixture.Storage.Shared.Read(t.Context(), 0, 40, func(uint64, []byte) error { return nil }), storage.ErrDamaged)
	require.ErrorIs(t, fixture.Storage.Err(), storage.ErrDamaged)
}
