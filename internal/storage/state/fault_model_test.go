package state

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// faultyDisk fails random operations, and loses power at a random one while merges run in the background.
type faultyDisk struct {
	memory *vfs.MemFS

	mutex  sync.Mutex
	random *rand.Rand
	// One operation in errorInterval fails. image is taken once remainingCount operations have started.
	errorInterval, remainingCount int
	image                         *vfs.MemFS
}

func (d *faultyDisk) injectFault(operation errorfs.Op) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.remainingCount--
	if d.remainingCount <= 0 {
		d.losePowerLocked()
	}
	if operation.Kind != errorfs.OpFileClose && d.random.IntN(d.errorInterval) == 0 {
		return []error{syscall.EIO, syscall.ENOSPC, syscall.ENOMEM}[d.random.IntN(3)]
	}
	return nil
}

func (d *faultyDisk) losePowerLocked() {
	if d.image == nil {
		d.image = d.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * d.random.IntN(3), RNG: d.random})
	}
}

func (d *faultyDisk) hasLostPower() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.image != nil
}

// faultModel holds the expected rows of each flush that recovery may return, by its metadata.
type faultModel struct {
	t          *testing.T
	random     *rand.Rand
	candidates map[string]rowModel
	flushCount uint64
}

func TestRandomErrorsAndPowerLossesKeepEveryAcknowledgedFlush(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runFaultModel(t, seed) })
	}
}

func FuzzErrorsAndPowerLosses(f *testing.F) {
	f.Add(uint64(100))
	f.Fuzz(runFaultModel)
}

func runFaultModel(t *testing.T, seed uint64) {
	model := &faultModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), candidates: map[string]rowModel{"": {}}}
	memory := vfs.NewCrashableMem()
	for round := range uint64(40) {
		rows := model.checkRecovery(memory.CrashClone(vfs.CrashCloneCfg{}))
		disk := &faultyDisk{
			memory: memory, random: rand.New(rand.NewPCG(seed, round+1)),
			errorInterval: []int{200, 2000, 1 << 30}[round%3], remainingCount: model.random.IntN(3000),
		}
		if store, err := Open(errorfs.Wrap(memory, errorfs.InjectorFunc(disk.injectFault)), testDirectory,
			smallCache); err == nil {
			for model.writeAndFlush(store, rows, disk) {
			}
			require.NoError(t, store.Close())
		}
		disk.losePowerLocked()
		memory = disk.image
	}
	require.Greater(t, len(model.checkRecovery(memory)), 1000)
}

// checkRecovery returns the rows of the flush that memory holds.
func (m *faultModel) checkRecovery(memory *vfs.MemFS) rowModel {
	store := openStore(m.t, memory, testDirectory, Options{DisableBackgroundWork: true})
	metadata := string(store.GetMetadata())
	rows, isCandidate := m.candidates[metadata]
	require.True(m.t, isCandidate, "flush %q is older than an acknowledged one", metadata)
	require.Equal(m.t, rows.listRows(nil, nil), collectRows(m.t, store.NewIterator(nil, nil)))
	require.Equal(m.t, metadata, readAttachments(m.t, store)["file"])
	require.NoError(m.t, store.Close())
	m.candidates = map[string]rowModel{metadata: rows}
	return maps.Clone(rows)
}

// writeAndFlush reports whether the flush was acknowledged before the power loss.
func (m *faultModel) writeAndFlush(store *Store, rows rowModel, disk *faultyDisk) bool {
	const windowFlushCount = 6
	m.flushCount++
	store.ExpireRows('i', m.flushCount)
	maps.DeleteFunc(rows, func(key, value string) bool {
		bucket, _ := binary.Uvarint([]byte(value))
		return key != "" && key[0] == 'i' && bucket < m.flushCount
	})
	for range 100 {
		key := generateKey(m.random)
		value, _ := store.Get(key)
		if store.Err() != nil {
			return false
		}
		require.Equal(m.t, rows[string(key)], string(value))
		applyRandomWrite(m.random, store, rows)
		id, bucket := fmt.Sprint("i", m.random.IntN(2000)), binary.AppendUvarint(nil, m.flushCount+windowFlushCount)
		store.Put([]byte(id), bucket)
		rows[id] = string(bucket)
	}
	metadata := fmt.Sprint(m.flushCount)
	m.candidates[metadata] = maps.Clone(rows)
	if store.BeginFlush([]byte(metadata), newAttachment("file", metadata)).Commit() != nil || disk.hasLostPower() {
		return false
	}
	m.candidates = map[string]rowModel{metadata: m.candidates[metadata]}
	return true
}
