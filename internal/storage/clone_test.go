package storage_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
)

// directoryArchive serves the segment files in the directory "archive" of fs.
type directoryArchive struct {
	chain.Archive
	fs vfs.FS
}

func (a directoryArchive) FindSegment(context.Context, chain.Segment) error { return nil }

func (a directoryArchive) OpenSegment(_ context.Context, segment chain.Segment) (chain.SegmentFile, error) {
	return chain.OpenFile(a.fs, fmt.Sprintf("archive/%010d.segment", segment.Number))
}

func (a directoryArchive) VerifyCopy(ctx context.Context, source *chain.Chain, segment chain.Segment) error {
	file, err := a.OpenSegment(ctx, segment)
	if err != nil {
		return err
	}
	defer file.Close()
	return source.VerifySegment(chain.NewSegmentReader(ctx, file), segment)
}

func TestCloneChecksTheCatalogRecordsOfArchivedSegments(t *testing.T) {
	fs, options := vfs.NewMem(), storagetest.GetOptions()
	options.Archives[storage.PrivateChain] = directoryArchive{fs: fs}
	fixture := storagetest.New(t, fs, options)
	fixture.WriteAndFlush(1000)
	require.NoError(t, fs.MkdirAll("archive", 0o700))
	for number := range fixture.Storage.Private.GetDurableSegmentCount() {
		name := fmt.Sprintf("/%010d.segment", number)
		require.NoError(t, fs.Rename(storagetest.Directory+"/current/private"+name, "archive"+name))
	}
	require.NoError(t, storage.Clone(t.Context(), fs, storagetest.Directory, "intact", options))
	fixture.FlipBit("current/private/catalog")
	require.ErrorIs(t, storage.Clone(t.Context(), fs, storagetest.Directory, "damaged", options), storage.ErrDamaged)
}

func TestInstallCompletesAnInterruptedOneFirst(t *testing.T) {
	fixture := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
	for writeCount, name := range []string{"ready", "incoming"} {
		fixture.WriteAndFlush(1 + writeCount)
		_, err := vfs.Clone(fixture.FS, fixture.FS, storagetest.Directory+"/current", storagetest.Directory+"/"+name)
		require.NoError(t, err)
	}
	require.NoError(t, storage.Install(fixture.FS, storagetest.Directory))
	fixture.Reopen()
	fixture.RequireWrites(2)
	// Unlike a disk, MemFS lets a rename replace a directory.
	_, err := fixture.FS.Stat(storagetest.Directory + "/discarded-2")
	require.NoError(t, err)
}
