package storage_test

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
)

// createDamagedSource returns a fixture whose closed storage is in "source", and options that fetch shared entries.
func createDamagedSource(t *testing.T, pattern string) (*storagetest.Fixture, storage.Options) {
	options := storagetest.GetOptions()
	fixture := storagetest.New(t, vfs.NewMem(), options)
	fixture.WriteAndFlush(540)
	fixture.FlipBit(pattern)
	require.NoError(t, fixture.Storage.Close())
	require.NoError(t, fixture.FS.Rename(storagetest.Directory, "source"))
	err := storage.Clone(t.Context(), fixture.FS, "source", "verified", options)
	require.ErrorIs(t, err, storage.ErrChainDamaged, pattern)
	options.FetchShared = func(
		_ context.Context, start, size uint64, _ chain.Hash, visit func(uint64, []byte) error,
	) (err error) {
		for index := start; index < size && err == nil; index++ {
			err = visit(index, []byte(storagetest.MakeEntry(storage.SharedChain, int(index))))
		}
		return err
	}
	return fixture, options
}

func TestCloneRepairsTheSharedChainAndTheCatalogs(t *testing.T) {
	for _, pattern := range []string{"current/shared/*.segment", "current/shared/catalog", "current/private/catalog"} {
		fixture, options := createDamagedSource(t, pattern)
		require.NoError(t, storage.Clone(t.Context(), fixture.FS, "source", storagetest.Directory, options), pattern)
		fixture.Reopen()
		fixture.RequireWrites(540)
	}
}

func TestCloneOfALostPrivateBlockNeedsConsent(t *testing.T) {
	fixture, options := createDamagedSource(t, "current/private/0000000001.segment")
	err := storage.Clone(t.Context(), fixture.FS, "source", "refused", options)
	require.ErrorContains(t, err, "the private chain is damaged: segment 1")
	require.ErrorContains(t, err, "--accept-lost-segments")
	var lostNumbers []uint64
	options.OnLostSegment = func(_ storage.ChainID, number uint64, _ error) { lostNumbers = append(lostNumbers, number) }
	require.NoError(t, storage.Clone(t.Context(), fixture.FS, "source", storagetest.Directory, options))
	require.Equal(t, []uint64{1}, lostNumbers)
	fixture.Reopen()
	require.EqualValues(t, 540, fixture.Storage.Private.GetSize())
}
