package storage_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/durable"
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
	options.FetchShared = fetchSharedEntries
	return fixture, options
}

func fetchSharedEntries(
	_ context.Context, start, size uint64, _ chain.Hash, visit func(uint64, []byte) error,
) (err error) {
	for index := start; index < size && err == nil; index++ {
		err = visit(index, []byte(storagetest.MakeEntry(storage.SharedChain, int(index))))
	}
	return err
}

func TestCloneReplacesAMissingActiveSharedSegment(t *testing.T) {
	other := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
	other.WriteAndFlush(540)
	segment, err := other.Storage.Shared.GetSegment(3)
	require.NoError(t, err)
	for _, writeCount := range []int{int(segment.End), int(segment.End) + 1, 540} {
		options := storagetest.GetOptions()
		fixture := storagetest.New(t, vfs.NewMem(), options)
		fixture.WriteAndFlush(writeCount)
		path := fmt.Sprintf("source/current/shared/%010d.segment", fixture.Storage.Shared.GetDurableSegmentCount())
		require.NoError(t, fixture.Storage.Close())
		require.NoError(t, fixture.FS.Rename(storagetest.Directory, "source"))
		require.NoError(t, fixture.FS.Remove(path))
		options.FetchShared = fetchSharedEntries
		options.FetchSharedProof = func(ctx context.Context, start, size uint64, _ chain.Hash) ([]chain.Hash, error) {
			return other.Storage.Shared.ProveRange(ctx, start, start+1, size)
		}
		require.NoError(t, storage.Clone(t.Context(), fixture.FS, "source", storagetest.Directory, options), writeCount)
		fixture.Reopen()
		fixture.RequireWrites(writeCount)
	}
}

func TestCloneFetchesAMissingSealedSharedSegment(t *testing.T) {
	options := storagetest.GetOptions()
	fixture := storagetest.New(t, vfs.NewMem(), options)
	fixture.WriteAndFlush(540)
	require.NoError(t, fixture.Storage.Close())
	require.NoError(t, fixture.FS.Rename(storagetest.Directory, "source"))
	require.NoError(t, fixture.FS.Remove("source/current/shared/0000000000.segment"))
	options.FetchShared = fetchSharedEntries
	require.NoError(t, storage.Clone(t.Context(), fixture.FS, "source", storagetest.Directory, options))
	fixture.Reopen()
	fixture.RequireWrites(540)
}

// copyingArchive is a directoryArchive that also supplies repairs.
type copyingArchive struct{ directoryArchive }

func (a copyingArchive) OpenCopy(_ context.Context, segment chain.Segment) (io.ReadCloser, error) {
	return chain.GetLocalCopy(a.fs, "archive", segment.Number)()
}

func TestCloneRepairsTheCatalogRecordOfAnArchivedSegment(t *testing.T) {
	fs, options := vfs.NewMem(), storagetest.GetOptions()
	options.Archives[storage.PrivateChain] = copyingArchive{directoryArchive{fs: fs}}
	fixture := storagetest.New(t, fs, options)
	fixture.WriteAndFlush(1000)
	require.NoError(t, fs.MkdirAll("archive", 0o700))
	for number := range fixture.Storage.Private.GetDurableSegmentCount() {
		name := fmt.Sprintf("/%010d.segment", number)
		require.NoError(t, fs.Rename(storagetest.Directory+"/current/private"+name, "archive"+name))
	}
	fixture.FlipBit("current/private/catalog")
	require.NoError(t, fixture.Storage.Close())
	require.NoError(t, fs.Rename(storagetest.Directory, "source"))
	options.FetchShared = fetchSharedEntries
	require.NoError(t, storage.Clone(t.Context(), fs, "source", storagetest.Directory, options))
	fixture.Reopen()
	fixture.RequireWrites(1000)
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

func TestCloneAcceptsAListedSegmentThatItsRepairHasChanged(t *testing.T) {
	const name = "/0000000001.segment"
	fixture, options := createDamagedSource(t, "current/private"+name)
	file, err := fixture.FS.Open("source/current/private" + name)
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close(), fixture.FS.MkdirAll("archive", 0o700)))
	require.NoError(t, durable.WriteBytes(fixture.FS, "archive"+name, data))
	data = data[:len(data)-1]
	require.NoError(t, durable.WriteBytes(fixture.FS, "source/current/private"+name, data))

	var damagedNumbers []uint64
	options.Archives[storage.PrivateChain] = copyingArchive{directoryArchive{fs: fixture.FS}}
	options.DamagedSegmentDigests, options.RepairsListedSegments = []string{fmt.Sprintf("%x", sha256.Sum256(data))}, true
	options.OnSegmentDamage = func(_ storage.ChainID, number uint64, _ error) {
		damagedNumbers = append(damagedNumbers, number)
	}
	require.NoError(t, storage.Clone(t.Context(), fixture.FS, "source", storagetest.Directory, options))
	require.Equal(t, []uint64{1}, damagedNumbers)
	fixture.Reopen()
	segment, err := fixture.Storage.Private.GetSegment(1)
	require.NoError(t, err)
	_, err = fixture.Storage.Private.Get(t.Context(), segment.Start)
	require.NoError(t, err, "the archive's copy has the index")
}

func TestCloneNeedsNoConsentForLostHeaders(t *testing.T) {
	options := storagetest.GetOptions()
	fixture := storagetest.New(t, vfs.NewMem(), options)
	fixture.WriteAndFlush(540)
	for number := range fixture.Storage.Private.GetDurableSegmentCount() + 1 {
		path := fmt.Sprintf("%s/current/private/%010d.segment", storagetest.Directory, number)
		file, err := fixture.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damage"), 2)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	require.NoError(t, fixture.Storage.Close())
	require.NoError(t, fixture.FS.Rename(storagetest.Directory, "source"))
	options.FetchShared = fetchSharedEntries
	require.NoError(t, storage.Clone(t.Context(), fixture.FS, "source", storagetest.Directory, options))
	fixture.Reopen()
	fixture.RequireWrites(540)
	require.NoError(t, storage.Clone(t.Context(), fixture.FS, storagetest.Directory, "verified", fixture.Options))
}
