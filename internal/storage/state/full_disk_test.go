package state

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// TestFullDiskIsAnErrorAndKeepsWholeFlushes fills the disk at each operation of Open, the flushes
// and the merges in turn. Removals still work then, as they do on a real disk.
func TestFullDiskIsAnErrorAndKeepsWholeFlushes(t *testing.T) {
	for operationLimit, wasFull := int64(0), true; wasFull; operationLimit++ {
		var operationCount atomic.Int64
		memory := vfs.NewCrashableMem()
		fs := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			switch operation.Kind {
			case errorfs.OpCreate, errorfs.OpLink, errorfs.OpFileWriteAt, errorfs.OpFileSync, errorfs.OpFileSyncData:
				if operationCount.Add(1) > operationLimit {
					return syscall.ENOSPC
				}
			default:
			}
			return nil
		}))
		random, model := rand.New(rand.NewPCG(1, 2)), rowModel{}
		expectedRows, committedCount := [][]string{{}}, 0
		for _, flushCount := range []int{5, 1} {
			store, err := Open(fs, testDirectory, smallCache)
			if err == nil {
				for range flushCount {
					for range 20 {
						applyRandomWrite(random, store, model)
					}
					expectedRows = append(expectedRows, model.listRows(nil, nil))
					if err = store.BeginFlush(make([]byte, committedCount+1)).Commit(); err != nil {
						break
					}
					committedCount++
				}
				err = errors.Join(err, store.Close())
			}
			if err != nil {
				require.ErrorIs(t, err, syscall.ENOSPC, "limit %d", operationLimit)
				require.NotErrorIs(t, err, ErrDamaged, "limit %d", operationLimit)
				break
			}
		}
		wasFull = operationCount.Load() > operationLimit
		for _, survivor := range []vfs.FS{memory.CrashClone(vfs.CrashCloneCfg{}), memory} {
			metadata, rows := recoverRows(t, survivor, testDirectory)
			require.GreaterOrEqual(t, len(metadata), committedCount, "limit %d", operationLimit)
			require.Equal(t, expectedRows[len(metadata)], rows, "limit %d", operationLimit)
		}
	}
}
