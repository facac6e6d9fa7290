package state

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSparseKeysAndExpectedReadsChangeNoResult(t *testing.T) {
	fs, random, expected := vfs.NewMem(), rand.New(rand.NewPCG(1, 1)), map[string]string{}
	for range 5 {
		store, err := Open(fs, "state", Options{CacheBytes: 16 << 10})
		require.NoError(t, err)
		store.TrackSparseKeys([]byte("sw"))
		for range 20 {
			keys := make([][]byte, random.IntN(100))
			for index := range keys {
				keys[index] = fmt.Appendf(nil, "s%c%d", 'v'+random.IntN(3), random.IntN(500))
				store.ExpectRead(keys[index])
			}
			store.LoadExpectedRows()
			for _, key := range keys {
				value, _ := store.Get(key)
				require.Equal(t, expected[string(key)], string(value))
				if expected[string(key)] = ""; random.IntN(3) == 0 {
					store.Delete(key)
				} else {
					expected[string(key)] = fmt.Sprint(random.Int())
					store.Put(key, []byte(expected[string(key)]))
				}
			}
			require.NoError(t, store.BeginFlush(nil).Commit())
		}
		require.NoError(t, store.Close())
	}
}
