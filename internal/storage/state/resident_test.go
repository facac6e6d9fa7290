package state_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage/rowtable"
	"github.com/nerova-freight/ledger/internal/storage/state"
)

func openResidentStore(t testing.TB, fs vfs.FS, layout rowtable.Layout) *state.Store {
	store, err := state.Open(fs, "/state", state.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	require.NoError(t, store.KeepResident([]byte("t"), layout))
	return store
}

func listResidentRows(t *testing.T, view *state.View) (rows []string) {
	defer view.Close()
	require.NoError(t, view.VisitResidentRows(func(key, value []byte) {
		stored, _, err := view.Get(key)
		require.NoError(t, err)
		require.Equal(t, value, stored)
		rows = append(rows, string(value))
	}))
	return rows
}

func TestResidentRowsAreViewedAndFlushedWithTheOthers(t *testing.T) {
	fs, layout := vfs.NewCrashableMem(), rowtable.Layout{RowBytes: 2, KeyBytes: 1}
	store := openResidentStore(t, fs, layout)
	store.Put([]byte("tb"), []byte("b1"))
	store.Put([]byte("ta"), []byte("a1"))
	view, flush := store.NewView(), store.BeginFlush([]byte("first"))
	store.Put([]byte("tb"), []byte("b2"))
	require.Equal(t, []string{"b1", "a1"}, listResidentRows(t, view))
	listRowsAfterPowerLoss := func() []string {
		return listResidentRows(t, openResidentStore(t, fs.CrashClone(vfs.CrashCloneCfg{}), layout).NewView())
	}
	require.Empty(t, listRowsAfterPowerLoss())
	require.NoError(t, flush.Commit())
	require.Equal(t, []string{"b1", "a1"}, listRowsAfterPowerLoss())
	require.NoError(t, store.BeginFlush([]byte("second")).Commit())
	require.NoError(t, store.Close())

	unaware, err := state.Open(fs, "/state", state.Options{})
	require.NoError(t, err)
	require.NoError(t, unaware.BeginFlush([]byte("third")).Commit())
	require.NoError(t, unaware.Close())
	require.Equal(t, []string{"b2", "a1"}, listRowsAfterPowerLoss())
}

func TestResidentRowCannotBeDeleted(t *testing.T) {
	store := openResidentStore(t, vfs.NewMem(), rowtable.Layout{RowBytes: 2, KeyBytes: 1})
	store.Delete([]byte("ta"))
	require.ErrorContains(t, store.Err(), "resident row")
}

// BenchmarkResidentUpdate reads and replaces uniformly chosen rows of a table that exceeds the processor's cache.
func BenchmarkResidentUpdate(b *testing.B) {
	const rowCount = 10_000_000
	store := openResidentStore(b, vfs.NewMem(), rowtable.Layout{RowBytes: 48, KeyBytes: 4})
	buffer := append([]byte("t"), make([]byte, 48)...)
	encodeKey := func(number uint32) []byte { return binary.BigEndian.AppendUint32(buffer[:1], number) }
	for number := range uint32(rowCount) {
		store.Put(encodeKey(number), buffer[1:])
	}
	for _, prefetches := range []bool{false, true} {
		b.Run(fmt.Sprint("prefetch=", prefetches), func(b *testing.B) {
			var numbers [state.PrefetchDistance]uint32
			for step := 0; b.Loop(); step++ {
				number := &numbers[step%len(numbers)]
				key := encodeKey(*number)
				store.Get(key)
				store.Put(key, buffer[1:])
				*number = rand.Uint32N(rowCount)
				if prefetches {
					store.Prefetch(encodeKey(*number))
				}
			}
		})
	}
}
