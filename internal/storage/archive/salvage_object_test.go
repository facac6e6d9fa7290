package archive

import (
	"bytes"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

func TestSalvagedObjectIsWrongOnlyWhereItIsCorrupt(t *testing.T) {
	store := newDirectoryStore(t)
	objects := New(store, consortium.ID{1}, "carrier1", storage.PrivateChain, ledger.NewSecret([32]byte{1}))
	key := path.Join(objects.prefix, "part")
	for _, size := range []int{1, ageChunkBytes, ageChunkBytes + 1, 3*ageChunkBytes + 100} {
		expected, actual := bytes.Repeat([]byte("0123456"), size/7+1)[:size], make([]byte, size)
		require.NoError(t, objects.WriteObject(t.Context(), "part", expected))
		encrypted, err := objects.downloadObject(t.Context(), key)
		require.NoError(t, err)
		replaceObject := func(contents []byte) {
			require.NoError(t, store.Put(t.Context(), key, bytes.NewReader(contents), int64(len(contents)), ReplaceExisting))
			_, err := objects.ReadObject(t.Context(), "part")
			require.ErrorIs(t, err, chain.ErrDamaged)
		}

		encrypted[len(encrypted)-ageTagBytes-1] ^= 1
		expected[size-1] ^= 1
		replaceObject(encrypted)
		require.NoError(t, objects.SalvageObject(t.Context(), "part", actual))
		require.Equal(t, expected, actual)

		for length := range 400 {
			if length < len(encrypted) && length%7 == 0 {
				replaceObject(encrypted[:length])
				if err := objects.SalvageObject(t.Context(), "part", actual); err != nil {
					require.ErrorIs(t, err, chain.ErrDamaged)
				}
			}
		}
	}
}
