package archive

import (
	"bytes"
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestInterruptibleStore(t *testing.T) { checkStore(t, NewInterruptibleStore(newDirectoryStore(t))) }

func TestHungDirectoryIsAnOutage(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
			<-t.Context().Done()
			return nil
		}))
		store := NewInterruptibleStore(DirectoryStore{FS: fs, Root: "archive"})
		for range maxBlockedCallCount {
			_, sizeErr := store.GetVersion(t.Context(), "key")
			for _, err := range []error{
				sizeErr, store.ReadRange(t.Context(), "key", ObjectVersion{}, make([]byte, 1), 0),
				store.Put(t.Context(), "key", bytes.NewReader([]byte{1}), 1, ReplaceExisting),
			} {
				require.ErrorIs(t, err, context.DeadlineExceeded)
				require.NotErrorIs(t, err, chain.ErrDamaged)
			}
		}
	})
}
