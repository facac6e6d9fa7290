package storage_test

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

type hungArchive struct{ directoryArchive }

func (hungArchive) OpenSegment(ctx context.Context, _ chain.Segment) (chain.SegmentFile, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestCopiedSegmentEndsTheReadOfAHungArchive(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const segmentPath = storagetest.Directory + "/current/private/0000000000.segment"
		fs, options := vfs.NewMem(), storagetest.GetOptions()
		options.Archives[storage.PrivateChain] = hungArchive{}
		options.OnSegmentDamage = func(storage.ChainID, uint64, error) {
			time.AfterFunc(5*time.Second, func() { assert.NoError(t, fs.Rename("copy", segmentPath)) })
		}
		fixture := storagetest.New(t, fs, options)
		fixture.WriteAndFlush(300)
		expected, err := fixture.Storage.Private.Get(t.Context(), 0)
		require.NoError(t, err)
		require.NoError(t, fs.Rename(segmentPath, "copy"))
		fixture.Reopen()

		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, err = fixture.Storage.Private.GetOrRequestCopy(ctx, 0)
		require.ErrorIs(t, err, context.Canceled)
		entry, err := fixture.Storage.Private.GetOrRequestCopy(ctx, 0)
		require.NoError(t, err)
		require.Equal(t, expected, entry)
	})
}
