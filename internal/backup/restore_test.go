package backup

import (
	"context"
	"crypto/ed25519"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/assembly"
	"github.com/nerova-freight/ledger/internal/assembly/assemblytest"
	"github.com/nerova-freight/ledger/internal/company/companylog"
)

func TestInterruptedRestoreCanBeRepeatedButNotStarted(t *testing.T) {
	s := createTestSettings(t, "node1")
	backupDirectory := assemblytest.CreateLedger(t, s.Settings)
	restore := func() error {
		return Restore(t.Context(), RestoreOptions{
			ConfigFile: s.Config.File, Directory: backupDirectory, Generation: 2, FetchWitnessRecords: fetchNoRecords,
		})
	}
	require.NoError(t, restore())
	// Each round leaves one step less of the restore.
	for _, directories := range [][]string{nil, {s.GetLogDirectory()}, {s.GetLogDirectory(), s.GetStorageDirectory()}} {
		require.ErrorIs(t, s.RunSetup(2, func() error { return os.ErrClosed }), os.ErrClosed)
		for _, directory := range directories {
			require.NoError(t, os.RemoveAll(directory))
		}
		require.ErrorContains(t, s.CheckSetupComplete(), "was interrupted")
		require.NoError(t, restore())
		require.NoError(t, s.CheckSetupComplete())
		require.ErrorIs(t, companylog.CheckNotBootstrapped(s.FS, s.GetLogDirectory()), companylog.ErrAlreadyBootstrapped)
	}
	require.ErrorContains(t, restore(), "must not exist")
}

func TestRestoreWithoutABackupNeedsAnotherFounder(t *testing.T) {
	s := createTestSettings(t, "node1")
	options := RestoreOptions{ConfigFile: s.Config.File, HasNoBackup: true, Generation: 2}
	require.ErrorContains(t, Restore(t.Context(), options), "under another name")
	require.NoDirExists(t, s.GetLogDirectory())
}

func fetchNoRecords(
	context.Context, string, assembly.Extensions, *consortium.Config,
) (uint64, []ed25519.PublicKey, error) {
	return 0, nil, nil
}
