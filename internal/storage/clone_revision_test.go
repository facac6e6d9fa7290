package storage_test

import (
	"context"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
)

func TestCloneKeepsARevisionAndRefusesItsOriginal(t *testing.T) {
	const writeCount, redactedIndex = 300, 3
	const currentPath = storagetest.Directory + "/current"
	const segmentPath = currentPath + "/private/0000000000.segment"
	fixture := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
	fixture.WriteAndFlush(writeCount)
	fs, options := fixture.FS, fixture.Options
	require.NoError(t, vfs.Copy(fs, segmentPath, "original"))
	cloneLedger := func(directory string) error {
		return storage.Clone(t.Context(), fs, storagetest.Directory, directory, options)
	}
	cloneDiscarded := func(directory string) error {
		refuseRebuild := func(context.Context, *storage.Rebuild) error { return storage.ErrDamaged }
		return storage.CloneDiscarded(t.Context(), fs, currentPath, directory, options, refuseRebuild)
	}
	requireRedactedClones := func(directory string) {
		require.NoError(t, cloneLedger(directory+"-1"))
		require.NoError(t, cloneDiscarded(directory+"-2"))
		for _, path := range []string{directory + "-1", directory + "-2"} {
			cloned, err := storage.Open(fs, path, options)
			require.NoError(t, err)
			_, err = cloned.Private.Get(t.Context(), redactedIndex)
			require.ErrorIs(t, err, chain.ErrRedacted, path)
			require.NoError(t, cloned.Close())
		}
	}

	private := fixture.Storage.Private
	redactions := []chain.Redaction{{Start: redactedIndex, End: redactedIndex + 1}}
	plan, err := private.PlanRevision(t.Context(), 0, redactions, io.Discard)
	require.NoError(t, err)
	private.CommitRevision(plan)
	fixture.WriteAndFlush(writeCount)
	requireRedactedClones("pending")
	require.NoError(t, private.CompleteRevision(t.Context(), plan.Segment, io.Discard))
	fixture.WriteAndFlush(writeCount)
	requireRedactedClones("complete")

	require.NoError(t, fs.Rename("original", segmentPath))
	require.ErrorContains(t, cloneLedger("outdated-1"), "outdated revision")
	require.ErrorIs(t, cloneDiscarded("outdated-2"), storage.ErrDamaged)
	require.Zero(t, chain.Files{FS: fs, Directory: "outdated-2/current/private"}.GetFileBytes(0))
}
